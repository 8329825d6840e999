package io.trimfan.model.tree;

/** The width of an ensemble's inputs and accumulator: float32 in XGBoost, float64 in LightGBM. */
public enum Precision {
    FLOAT32,
    FLOAT64;

    public double roundDouble(double value) {
        return this == FLOAT32 ? (float) value : value;
    }

    /** Rounds once. Rounding an int64 to float64 first can give a different float32. */
    public double roundLong(long value) {
        return this == FLOAT32 ? (float) value : (double) value;
    }
}

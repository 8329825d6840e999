package io.trimfan.model.network;

/** The type of a program's value. A boolean is the float 0 or 1. */
public enum ScalarType {
    FLOAT,
    INTEGER
}

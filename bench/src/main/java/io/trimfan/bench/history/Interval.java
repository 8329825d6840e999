package io.trimfan.bench.history;

/** An event or a period of a run, in {@link BenchClock} seconds. */
public record Interval(String description, double start, double end) {
    public boolean overlaps(double otherStart, double otherEnd) {
        return start <= otherEnd && otherStart <= end;
    }

    public Interval extendBy(double seconds) {
        return new Interval(description, start, end + seconds);
    }
}

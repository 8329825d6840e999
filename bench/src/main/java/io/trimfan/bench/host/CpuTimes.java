package io.trimfan.bench.host;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** This machine's CPU times since its boot, in core-seconds. */
public record CpuTimes(int coreCount, double busy, double disk, double stolen, double idle) {
    static final double TICKS_PER_SECOND = 100;

    public static CpuTimes readTimes() {
        List<String> lines;
        try {
            lines = Files.readAllLines(Path.of("/proc/stat"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // user, nice, system, idle, iowait, irq, softirq, steal
        double[] seconds = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(lines.getFirst())
                .skip(1)
                .mapToDouble(ticks -> Long.parseLong(ticks) / TICKS_PER_SECOND)
                .toArray();
        return new CpuTimes(
                (int) lines.stream().filter(line -> line.startsWith("cpu")).count() - 1,
                seconds[0] + seconds[1] + seconds[2] + seconds[5] + seconds[6],
                seconds[4],
                seconds[7],
                seconds[3]);
    }

    public double computeStolenFraction(CpuTimes earlier) {
        double seconds = sumSeconds() - earlier.sumSeconds();
        return seconds <= 0 ? 0 : (stolen - earlier.stolen) / seconds;
    }

    private double sumSeconds() {
        return busy + disk + stolen + idle;
    }
}

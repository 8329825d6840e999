package io.trimfan.cli.features;

import com.google.common.base.Stopwatch;
import io.trimfan.ingest.LoadListener;
import io.trimfan.ingest.file.RowError;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine;

/** Shows a load's progress on standard error: redrawn in place on a terminal, and as occasional lines in a log. */
final class ProgressBar implements LoadListener, AutoCloseable {
    private static final int WIDTH = 30;
    private static final String ERASE_LINE = "\r\u001b[K";
    private static final Duration TERMINAL_INTERVAL = Duration.ofMillis(200);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

    private final PrintWriter writer;
    private final boolean isTerminal;
    private final Stopwatch sinceStart = Stopwatch.createStarted();
    private final Stopwatch sinceLastDraw = Stopwatch.createStarted();

    ProgressBar(CommandLine commandLine) {
        writer = commandLine.getErr();
        isTerminal = commandLine.getColorScheme().ansi().enabled();
    }

    @Override
    public void reportSkippedRow(RowError error) {
        eraseBar();
        writer.println("skipped: " + error);
    }

    @Override
    public void reportProgress(double fraction, long validRowCount) {
        if (sinceLastDraw.elapsed().compareTo(isTerminal ? TERMINAL_INTERVAL : LOG_INTERVAL) < 0) {
            return;
        }
        sinceLastDraw.reset().start();
        eraseBar();
        int filledWidth = Math.clamp((long) (fraction * WIDTH), 0, WIDTH);
        writer.printf(
                "[%s%s] %3.0f%%  %,d rows  %,d rows/s%s",
                "#".repeat(filledWidth),
                " ".repeat(WIDTH - filledWidth),
                100 * fraction,
                validRowCount,
                validRowCount * 1000 / sinceStart.elapsed().toMillis(),
                isTerminal ? "" : System.lineSeparator());
        writer.flush();
    }

    private void eraseBar() {
        if (isTerminal) {
            writer.print(ERASE_LINE);
        }
    }

    @Override
    public void close() {
        eraseBar();
        writer.flush();
    }
}

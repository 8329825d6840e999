package io.trimfan.cli.option;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.FormatMethod;
import io.trimfan.core.Json;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin of a command that prints data: text for people, or one JSON document with {@code --json}. */
public final class OutputOption {
    private static final int COLUMN_GAP = 2;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    public boolean isJson() {
        return json;
    }

    public PrintWriter getWriter() {
        return command.commandLine().getOut();
    }

    /** Returns where progress goes, which with {@code --json} is stderr. */
    public PrintWriter getProgressWriter() {
        return new PrintWriter(json ? command.commandLine().getErr() : getWriter(), /* autoFlush= */ true);
    }

    /** Prints {@code result} as JSON with {@code --json}, and otherwise runs {@code textPrinter}. */
    public void printResult(Object result, Runnable textPrinter) {
        if (json) {
            printJson(result);
        } else {
            textPrinter.run();
        }
    }

    public void printJson(Object value) {
        getWriter().println(new String(Json.toBytes(value), UTF_8));
    }

    @FormatMethod
    public void printLine(String format, @Nullable Object... arguments) {
        getWriter().println(String.format(format, arguments));
    }

    /** Prints left-aligned columns. A null cell is printed as a dash. */
    public void printTable(List<String> headings, List<? extends List<? extends @Nullable Object>> rows) {
        List<List<String>> lines = new ArrayList<>();
        lines.add(headings);
        for (List<? extends @Nullable Object> row : rows) {
            lines.add(row.stream().map(cell -> Objects.toString(cell, "-")).toList());
        }
        int[] widths = new int[headings.size()];
        for (List<String> line : lines) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], line.get(column).length());
            }
        }
        for (List<String> line : lines) {
            StringBuilder text = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                text.append(Strings.padEnd(line.get(column), widths[column] + COLUMN_GAP, ' '));
            }
            getWriter().println(text.toString().stripTrailing());
        }
    }
}

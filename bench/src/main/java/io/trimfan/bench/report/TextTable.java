package io.trimfan.bench.report;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table whose first row is its heading, for a terminal or a page. One without further rows renders as nothing. */
public record TextTable(List<List<String>> rows) {
    public static TextTable of(List<String> heading, Stream<List<String>> rows) {
        return new TextTable(Stream.concat(Stream.of(heading), rows).toList());
    }

    /** Returns aligned lines, followed by an empty one. */
    public String formatText() {
        if (rows.size() == 1) {
            return "";
        }
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
                        .collect(joining("  "))
                        .stripTrailing())
                .collect(joining("\n", "", "\n\n"));
    }

    String renderHtml() {
        return rows.size() == 1
                ? ""
                : rows.stream()
                        .skip(1)
                        .map(row -> renderRow("td", row))
                        .collect(joining(
                                "\n", "<table class='figures'>" + renderRow("th", rows.getFirst()), "</table>"));
    }

    private static String renderRow(String tag, List<String> cells) {
        return cells.stream()
                .map(cell -> "<" + tag + ">" + SvgChart.escapeText(cell) + "</" + tag + ">")
                .collect(joining("", "<tr>", "</tr>"));
    }
}

package io.trimfan.bench.report;

import static io.trimfan.bench.report.ReportSummary.formatText;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.html.HtmlEscapers;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** A line chart over the seconds of a run, with the events numbered along its top. A NaN value leaves a gap. */
final class SvgChart {
    private static final int LEFT = 56;
    private static final int TOP = 20;
    private static final int WIDTH = 880;
    private static final int HEIGHT = 160;
    private static final int MARGIN = 24;
    static final int FULL_WIDTH = LEFT + WIDTH + MARGIN;
    private static final int MIN_MARKER_LABEL_GAP = 16;
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

    record Point(double second, double value) {}

    private final String title;
    private final Map<String, List<Point>> pointsBySeries = new LinkedHashMap<>();
    private String limitName = "";
    private double limit = Double.POSITIVE_INFINITY;

    SvgChart(String title) {
        this.title = title;
    }

    <T> SvgChart addSeries(String name, List<T> samples, ToDoubleFunction<T> second, ToDoubleFunction<T> value) {
        pointsBySeries.put(
                name,
                samples.stream()
                        .map(sample ->
                                new Point(Math.max(0, second.applyAsDouble(sample)), value.applyAsDouble(sample)))
                        .toList());
        return this;
    }

    /** Adds a horizontal line, which is drawn if the values come near it. */
    SvgChart setLimit(String name, double value) {
        limitName = name;
        limit = value;
        return this;
    }

    String renderFigure(double durationSeconds, List<Report.Marker> markers) {
        double maxValue = pointsBySeries.values().stream()
                .flatMap(List::stream)
                .mapToDouble(Point::value)
                .filter(value -> value > 0)
                .max()
                .orElse(1);
        double valueStep = roundStep(maxValue / 4);
        int valueStepCount = (int) Math.ceil(maxValue / valueStep);
        DoubleUnaryOperator toX = second -> toX(second, durationSeconds);
        DoubleUnaryOperator toY = value -> TOP + HEIGHT * (1 - value / (valueStepCount * valueStep));

        StringBuilder svg = new StringBuilder(renderMarkers(markers, toX));
        for (int step = 0; step <= valueStepCount; step++) {
            double y = toY.applyAsDouble(step * valueStep);
            svg.append(formatText("<path class='grid' d='M%d %.1fh%d'/>", LEFT, y, WIDTH));
            svg.append(renderLabel(LEFT - 6, y + 4, "end", formatTick(step * valueStep)));
        }
        if (limit <= valueStepCount * valueStep) {
            double y = toY.applyAsDouble(limit);
            svg.append(formatText("<path class='limit' d='M%d %.1fh%d'/>", LEFT, y, WIDTH));
            svg.append(renderLabel(LEFT + 4, y - 4, "start", limitName));
        }
        double secondStep = roundStep(durationSeconds / 12);
        for (int step = 0; step * secondStep <= durationSeconds; step++) {
            svg.append(renderLabel(
                    toX.applyAsDouble(step * secondStep),
                    TOP + HEIGHT + 16,
                    "middle",
                    formatTick(step * secondStep) + " s"));
        }
        StringBuilder legend = new StringBuilder();
        Iterator<String> colors = Iterators.cycle(COLORS);
        pointsBySeries.forEach((name, points) -> {
            String color = colors.next();
            svg.append(renderLines(points, color, toX, toY));
            legend.append(formatText("<span style='border-color:%s'>%s</span>", color, escapeText(name)));
        });
        return formatText(
                "<figure><figcaption><b>%s</b>%s</figcaption><svg viewBox='0 0 %d %d'>%s</svg></figure>%n",
                escapeText(title), legend, FULL_WIDTH, TOP + HEIGHT + MARGIN, svg);
    }

    static double toX(double second, double durationSeconds) {
        return LEFT + WIDTH * Math.min(1, second / durationSeconds);
    }

    /** Draws one line per run of points with values. Repeating a run's first point makes a single point visible. */
    private static String renderLines(
            List<Point> points, String color, DoubleUnaryOperator toX, DoubleUnaryOperator toY) {
        StringBuilder svg = new StringBuilder();
        List<String> run = new ArrayList<>();
        for (Point point : Iterables.concat(points, List.of(new Point(0, Double.NaN)))) {
            if (!Double.isNaN(point.value())) {
                run.add(formatText("%.1f,%.1f", toX.applyAsDouble(point.second()), toY.applyAsDouble(point.value())));
            } else if (!run.isEmpty()) {
                svg.append(formatText(
                        "<polyline class='%s' stroke='%s' points='%s %s'/>",
                        run.size() == 1 ? "dot" : "line", color, run.getFirst(), String.join(" ", run)));
                run.clear();
            }
        }
        return svg.toString();
    }

    static String escapeText(String text) {
        return HtmlEscapers.htmlEscaper().escape(text);
    }

    private static String renderMarkers(List<Report.Marker> markers, DoubleUnaryOperator toX) {
        StringBuilder svg = new StringBuilder();
        double lastLabelX = 0;
        for (int index = 0; index < markers.size(); index++) {
            Report.Marker marker = markers.get(index);
            double x = toX.applyAsDouble(marker.startSecond());
            svg.append(formatText(
                    "<g class='event'><title>%s</title><rect x='%.1f' y='%d' width='%.1f' height='%d'/><path d='M%.1f %dv%d'/></g>",
                    escapeText(marker.description()),
                    x,
                    TOP,
                    toX.applyAsDouble(marker.endSecond()) - x,
                    HEIGHT,
                    x,
                    TOP,
                    HEIGHT));
            if (x - lastLabelX >= MIN_MARKER_LABEL_GAP) {
                svg.append(renderLabel(x, TOP - 6, "middle", String.valueOf(index + 1)));
                lastLabelX = x;
            }
        }
        return svg.toString();
    }

    static String renderLabel(double x, double y, String anchor, String text) {
        return formatText("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, escapeText(text));
    }

    private static String formatTick(double value) {
        return new BigDecimal(value, MathContext.DECIMAL32).stripTrailingZeros().toPlainString();
    }

    /** Rounds up to 1, 2 or 5 times a power of ten. */
    private static double roundStep(double step) {
        double power = Math.pow(10, Math.floor(Math.log10(step)));
        return DoubleStream.of(1, 2, 5)
                        .filter(factor -> factor * power >= step)
                        .findFirst()
                        .orElse(10)
                * power;
    }
}

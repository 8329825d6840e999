package io.trimfan.bench.report;

import static io.trimfan.bench.report.ReportSummary.formatText;

import java.util.List;

/** One labelled bar per event, on the time axis of the line charts and with their numbers. */
final class EventChart {
    private static final int ROW_HEIGHT = 18;
    private static final int MIN_BAR_WIDTH = 2;

    private EventChart() {}

    static String renderFigure(double durationSeconds, List<Report.Marker> events) {
        if (events.isEmpty()) {
            return "<p>The run had no events.</p>";
        }
        StringBuilder svg = new StringBuilder();
        for (int index = 0; index < events.size(); index++) {
            Report.Marker event = events.get(index);
            double x = SvgChart.toX(event.startSecond(), durationSeconds);
            double width = Math.max(MIN_BAR_WIDTH, SvgChart.toX(event.endSecond(), durationSeconds) - x);
            int y = index * ROW_HEIGHT;
            svg.append(formatText("<rect x='%.1f' y='%d' width='%.1f' height='%d'/>", x, y, width, ROW_HEIGHT - 2));
            String label = formatText(
                    "%d. %s, %.1f to %.1f s", index + 1, event.description(), event.startSecond(), event.endSecond());
            // The label extends toward the middle of the chart, where it has room.
            boolean isInLeftHalf = event.startSecond() < durationSeconds / 2;
            svg.append(
                    SvgChart.renderLabel(x + (isInLeftHalf ? 6 : -4), y + 12, isInLeftHalf ? "start" : "end", label));
        }
        return formatText(
                "<figure class='events'><figcaption><b>Events</b></figcaption><svg viewBox='0 0 %d %d'>%s</svg></figure>%n",
                SvgChart.FULL_WIDTH, events.size() * ROW_HEIGHT, svg);
    }
}

package org.baton.scenario.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;

/** An inline SVG chart of values over the seconds of a run. */
final class Chart {
  private static final int WIDTH = 1100;
  private static final int HEIGHT = 280;
  private static final int LEFT = 70;
  private static final int TOP = 14;
  private static final int PLOT_WIDTH = WIDTH - LEFT - 16;
  private static final int PLOT_HEIGHT = HEIGHT - TOP - 28;

  /** {@code values[i]} belongs to second {@code i * stepSeconds}, and is NaN if there is none. */
  record Series(String label, String cssClass, double[] values) {}

  /** A swap, fault or view. */
  record Marker(String cssClass, double startSeconds, double endSeconds, String label) {}

  private final StringBuilder svg = new StringBuilder();
  private final double stepSeconds;
  private final double endSeconds;
  private final boolean logarithmic;
  private final double minValue;
  private final double maxValue;

  private Chart(List<Series> series, double stepSeconds, boolean logarithmic) {
    this.stepSeconds = stepSeconds;
    this.logarithmic = logarithmic;
    endSeconds = stepSeconds * series.getFirst().values().length;
    double[] values =
        series.stream()
            .flatMapToDouble(s -> DoubleStream.of(s.values()))
            .filter(v -> v > 0)
            .toArray();
    double lowest = DoubleStream.of(values).min().orElse(1);
    double highest = DoubleStream.of(values).max().orElse(1);
    minValue = logarithmic ? Math.pow(10, Math.floor(Math.log10(lowest))) : 0;
    maxValue =
        logarithmic
            ? Math.pow(10, Math.floor(Math.log10(highest)) + 1)
            : chooseTick(highest) * (Math.floor(highest / chooseTick(highest)) + 1);
  }

  static String render(
      List<Series> series, List<Marker> markers, double stepSeconds, boolean logarithmic) {
    Chart chart = new Chart(series, stepSeconds, logarithmic);
    chart.append("<p class='legend'>");
    series.forEach(s -> chart.append("<span class='%s'>%s</span>", s.cssClass(), s.label()));
    chart.append(
        "<span class='swap'>swap</span><span class='fault'>fault</span><span class='view'>view</span></p>");
    chart.append("<svg viewBox='0 0 %d %d' role='img'>", WIDTH, HEIGHT);
    chart.drawAxes();
    markers.forEach(chart::drawMarker);
    series.reversed().forEach(chart::drawSeries);
    return chart.svg + "</svg>";
  }

  /** Returns 1, 2 or 5 times a power of ten, such that about 3 to 8 ticks cover {@code range}. */
  private static double chooseTick(double range) {
    double power = Math.pow(10, Math.floor(Math.log10(range / 8)));
    return power
        * DoubleStream.of(1, 2, 5)
            .filter(factor -> range / (power * factor) <= 8)
            .findFirst()
            .orElse(10);
  }

  private void drawAxes() {
    for (double value = minValue;
        value <= maxValue * 1.001;
        value = logarithmic ? value * 10 : value + chooseTick(maxValue)) {
      append(
          "<path class='grid' d='M%d %.1fh%d'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>",
          LEFT, toY(value), PLOT_WIDTH, LEFT - 6, toY(value) + 4, HtmlReport.formatValue(value));
    }
    for (double seconds = 0; seconds <= endSeconds; seconds += chooseTick(endSeconds)) {
      append(
          "<path class='grid' d='M%.1f %dv%d'/><text x='%.1f' y='%d' text-anchor='middle'>%s s</text>",
          toX(seconds),
          TOP,
          PLOT_HEIGHT,
          toX(seconds),
          HEIGHT - 8,
          HtmlReport.formatValue(seconds));
    }
  }

  private void drawMarker(Marker marker) {
    double left = toX(marker.startSeconds());
    boolean isView = marker.cssClass().equals("view");
    append(
        "<rect class='%s' x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title></rect>",
        marker.cssClass(),
        left,
        isView ? 2 : TOP,
        Math.max(isView ? 2 : 3, toX(marker.endSeconds()) - left),
        isView ? TOP - 2 : PLOT_HEIGHT,
        HtmlReport.escape(marker.label()));
  }

  private void drawSeries(Series series) {
    append("<path class='series %s' d='", series.cssClass());
    double[] values = series.values();
    for (int i = 0; i < values.length; i++) {
      if (!Double.isNaN(values[i])) {
        append(
            "%s%.1f %.1f",
            i == 0 || Double.isNaN(values[i - 1]) ? "M" : "L",
            toX((i + 0.5) * stepSeconds),
            toY(values[i]));
      }
    }
    append("'/>");
  }

  private double toX(double seconds) {
    return LEFT + PLOT_WIDTH * Math.clamp(seconds / endSeconds, 0, 1);
  }

  private double toY(double value) {
    double fraction =
        logarithmic ? Math.log(value / minValue) / Math.log(maxValue / minValue) : value / maxValue;
    return TOP + PLOT_HEIGHT * (1 - Math.clamp(fraction, 0, 1));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  private void append(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments));
  }
}

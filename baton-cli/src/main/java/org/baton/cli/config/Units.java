package org.baton.cli.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converters for a number with a unit. The unit is required, and its letter case is ignored. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("\\s*(\\d{1,19}(?:\\.\\d{1,9})?)\\s*(\\p{Alpha}+)\\s*");

  private record Unit(String symbol, long factor) {}

  private Units() {}

  /** Converts text such as {@code 10s}, {@code 1.5 min}, or the {@code PT10S} of ISO 8601. */
  public static final class DurationConverter implements ITypeConverter<Duration> {
    private static final List<Unit> UNITS =
        List.of(
            new Unit("ms", Duration.ofMillis(1).toNanos()),
            new Unit("s", Duration.ofSeconds(1).toNanos()),
            new Unit("m", Duration.ofMinutes(1).toNanos()),
            new Unit("min", Duration.ofMinutes(1).toNanos()),
            new Unit("h", Duration.ofHours(1).toNanos()),
            new Unit("d", Duration.ofDays(1).toNanos()));

    @Override
    public Duration convert(String text) {
      if (!text.matches("(?i)P[^-]*")) {
        return Duration.ofNanos(parseQuantity(text, UNITS));
      }
      try {
        return Duration.ofNanos(Duration.parse(text).toNanos());
      } catch (DateTimeParseException | ArithmeticException e) {
        throw new TypeConversionException(
            "'" + text + "' is not an ISO 8601 duration below 292 years");
      }
    }
  }

  /** Converts text such as {@code 32MiB} or {@code 1.5 GB} to bytes. */
  public static final class SizeConverter implements ITypeConverter<Long> {
    private static final List<Unit> UNITS =
        List.of(
            new Unit("B", 1),
            new Unit("KiB", 1L << 10),
            new Unit("MiB", 1L << 20),
            new Unit("GiB", 1L << 30),
            new Unit("Ki", 1L << 10),
            new Unit("Mi", 1L << 20),
            new Unit("Gi", 1L << 30),
            new Unit("kB", 1_000),
            new Unit("MB", 1_000_000),
            new Unit("GB", 1_000_000_000));

    @Override
    public Long convert(String text) {
      return parseQuantity(text, UNITS);
    }
  }

  private static long parseQuantity(String text, List<Unit> units) {
    Matcher matcher = QUANTITY.matcher(text);
    String symbol = matcher.matches() ? matcher.group(2) : "";
    for (Unit unit : units) {
      if (unit.symbol().equalsIgnoreCase(symbol)) {
        var value =
            new BigDecimal(matcher.group(1)).multiply(new BigDecimal(unit.factor())).toBigInteger();
        if (value.bitLength() >= Long.SIZE) {
          throw new TypeConversionException("'" + text + "' is too large");
        }
        return value.longValue();
      }
    }
    throw new TypeConversionException(
        "'%s' is not a non-negative number with one of the units %s"
            .formatted(text, String.join(", ", units.stream().map(Unit::symbol).toList())));
  }
}

package burst;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.List;

/** The values of java.time, in the forms that Jackson's module for them has in AWS's runtime client. */
final class Times {
  private static final int NANO_DIGITS = 9;

  private Times() {}

  /** Returns decimal seconds for an instant or a duration, a list of fields for a local date or time, and otherwise text. */
  static Object toJson(Object value) {
    if (value instanceof Instant || value instanceof OffsetDateTime || value instanceof ZonedDateTime) {
      Instant instant = Instant.from((TemporalAccessor) value);
      // Jackson writes the digits of the nanoseconds after those of the seconds, even if the seconds are negative.
      return toDecimal(instant.getEpochSecond(), instant.getEpochSecond() < 0 ? -instant.getNano() : instant.getNano());
    } else if (value instanceof Duration) {
      return toDecimal(((Duration) value).getSeconds(), ((Duration) value).getNano());
    } else if (value instanceof Year) {
      return ((Year) value).getValue();
    } else if (value instanceof YearMonth) {
      return List.of(((YearMonth) value).getYear(), ((YearMonth) value).getMonthValue());
    }
    List<Object> fields = new ArrayList<>();
    if (value instanceof LocalDate || value instanceof LocalDateTime) {
      LocalDate date = LocalDate.from((TemporalAccessor) value);
      fields.addAll(List.of(date.getYear(), date.getMonthValue(), date.getDayOfMonth()));
    }
    if (value instanceof LocalTime || value instanceof LocalDateTime || value instanceof OffsetTime) {
      LocalTime time = LocalTime.from((TemporalAccessor) value);
      int fieldCount = time.getNano() > 0 ? 4 : time.getSecond() > 0 ? 3 : 2;
      fields.addAll(List.of(time.getHour(), time.getMinute(), time.getSecond(), time.getNano()).subList(0, fieldCount));
    }
    if (value instanceof OffsetTime) {
      fields.add(((OffsetTime) value).getOffset().toString());
    }
    return fields.isEmpty() ? value.toString() : fields;
  }

  private static BigDecimal toDecimal(long seconds, int nanos) {
    return seconds == 0 && nanos == 0 ? BigDecimal.ZERO.setScale(1) : BigDecimal.valueOf(seconds).add(BigDecimal.valueOf(nanos, NANO_DIGITS));
  }

  /** Reads a string or a number. An instant gets the offset of UTC, as on Lambda. */
  static Object parse(Object json, Class<?> type) throws ReflectiveOperationException {
    String text = json.toString().trim();
    boolean isNumber = json instanceof Json.Numeral;
    if (type == Instant.class || type == OffsetDateTime.class || type == ZonedDateTime.class) {
      Instant instant = isNumber || text.matches("-?[0-9]{1,19}(\\.[0-9]{0,999})?") ? parseEpochSeconds(text) : parseInstant(text, type);
      return type == Instant.class ? instant : type == OffsetDateTime.class ? instant.atOffset(ZoneOffset.UTC) : instant.atZone(ZoneOffset.UTC);
    } else if (type == Duration.class && isNumber) {
      BigDecimal seconds = new BigDecimal(text);
      return Duration.ofSeconds(seconds.toBigInteger().longValueExact(), getNanos(seconds));
    } else if (type == LocalDate.class && isNumber) {
      return LocalDate.ofEpochDay(Long.parseLong(text));
    } else if (type == Year.class && isNumber) {
      return Year.of(Integer.parseInt(text));
    } else if (text.contains("T") && (type == LocalDateTime.class || type == LocalDate.class || type == LocalTime.class)) {
      LocalDateTime dateTime = LocalDateTime.parse(text.endsWith("Z") ? text.substring(0, text.length() - 1) : text);
      return type == LocalDate.class ? dateTime.toLocalDate() : type == LocalTime.class ? dateTime.toLocalTime() : dateTime;
    }
    return parseIso(text, type);
  }

  /** Reads ISO 8601 or the ID of a zone, which are the only forms of a map's key. */
  static Object parseIso(String text, Class<?> type) throws ReflectiveOperationException {
    return ZoneId.class.isAssignableFrom(type) ? type.cast(ZoneId.of(text)) : type.getMethod("parse", CharSequence.class).invoke(null, text);
  }

  private static int getNanos(BigDecimal seconds) {
    return seconds.remainder(BigDecimal.ONE).movePointRight(NANO_DIGITS).intValue();
  }

  private static Instant parseEpochSeconds(String text) {
    BigDecimal decimal = new BigDecimal(text);
    long seconds = decimal.toBigInteger().longValueExact();
    return Instant.ofEpochSecond(seconds, seconds < 0 ? -getNanos(decimal) : getNanos(decimal)); // the inverse of toJson
  }

  /** Also accepts an offset without its colon. */
  private static Instant parseInstant(String text, Class<?> type) {
    String iso = text.replaceFirst("([+-][0-9]{2})([0-9]{2})(?=\\[|$)", "$1:$2").replaceFirst("\\+00$", "Z");
    return type == Instant.class ? Instant.parse(iso) : ZonedDateTime.parse(iso).toInstant();
  }

  /** Any other list is empty or wraps one value. A date's single number is a year without its month, and no count of days. */
  static boolean isFieldList(List<?> json, Class<?> type) {
    return json.size() > 1 || json.size() == 1 && type == LocalDate.class && json.get(0) instanceof Json.Numeral;
  }

  /** Reads the list that toJson writes. */
  static Object parseFields(List<?> json, Class<?> type) {
    int count = type == OffsetTime.class ? json.size() - 1 : json.size();
    int[] fields = new int[Math.max(count, 7)];
    for (int index = 0; index < count; index++) {
      fields[index] = Integer.parseInt(String.valueOf(json.get(index)));
    }
    if (type == LocalDateTime.class && count >= 5 && count <= 7) {
      return LocalDateTime.of(fields[0], fields[1], fields[2], fields[3], fields[4], fields[5], fields[6]);
    } else if (type == LocalDate.class && count == 3) {
      return LocalDate.of(fields[0], fields[1], fields[2]);
    } else if ((type == LocalTime.class || type == OffsetTime.class) && count >= 2 && count <= 4) {
      LocalTime time = LocalTime.of(fields[0], fields[1], fields[2], fields[3]);
      return type == LocalTime.class ? time : time.atOffset(ZoneOffset.of((String) json.get(count)));
    } else if (type == YearMonth.class && count == 2) {
      return YearMonth.of(fields[0], fields[1]);
    } else if (type == MonthDay.class && count == 2) {
      return MonthDay.of(fields[0], fields[1]);
    }
    throw new IllegalArgumentException("cannot convert a JSON array of " + json.size() + " elements to " + type.getTypeName());
  }
}

import java.time.*;
import java.util.*;
import java.util.stream.*;

/** The handlers of cases.tsv for java.time and Optional. */
public class TimeCases {
  public static class Values {
    public Instant instant; public OffsetDateTime offsetDateTime; public ZonedDateTime zonedDateTime; public Duration duration; public Period period;
    public LocalDateTime dateTime; public LocalDate date; public LocalTime time; public OffsetTime offsetTime;
    public Year year; public YearMonth yearMonth; public MonthDay monthDay; public Month month; public DayOfWeek day; public ZoneId zone; public ZoneOffset offset;
    public List<LocalDate> dates; public Map<LocalDate, Instant> byDate; public Map<Instant, Integer> byInstant; public Map<OffsetDateTime, Integer> byOffset;
    public Map<ZonedDateTime, Integer> byZone; public Map<Year, Integer> byYear;
    public Optional<String> text; public Optional<Integer> count; public Optional<LocalDate> optionalDate; public Optional<List<String>> names; public Optional<Cases.Seat> seat;
    public OptionalInt small; public OptionalLong large; public OptionalDouble ratio;
  }

  /** Returns the fields that the handler sees, as text, beside the event. */
  public List<Object> values(Values values) throws IllegalAccessException {
    List<Object> result = new ArrayList<>();
    for (java.lang.reflect.Field field : Values.class.getFields()) {
      if (field.get(values) != null && !field.getName().equals("seat")) {
        result.add(field.get(values).toString());
      }
    }
    result.add(values);
    return result;
  }

  public record Hold(Optional<String> seat, OptionalInt count, Instant end) {}
  public String hold(Hold hold) { return hold.toString(); }
  public LocalDate nextDay(LocalDate date) { return date.plusDays(1); }
  public Optional<String> optional(Optional<String> text) { return text; }
  public Optional<Cases.Seat> returnSubclassInOptional() { return Optional.of(new Cases.PricedSeat()); }
  public Stream<Cases.Seat> returnSubclassInStream() { return Stream.of(new Cases.PricedSeat()); }
  public Object returnEmptyOptionals() { return Map.of("a", Optional.empty(), "b", List.of(Optional.empty())); }
  public Object returnStreams() { return List.of(Stream.of("a"), IntStream.of(1), LongStream.of(2), DoubleStream.of(2.5)); }
  public Object returnZones() { return List.of(ZonedDateTime.parse("2030-07-02T03:04:05+02:00[Europe/Berlin]"), OffsetDateTime.parse("2030-07-02T03:04:05.5+02:00")); }
}

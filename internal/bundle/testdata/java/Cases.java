import com.amazonaws.services.lambda.runtime.*;
import com.amazonaws.services.lambda.runtime.events.*;
import com.amazonaws.services.lambda.runtime.logging.LogLevel;
import java.io.*;
import java.util.*;

/** The handlers of cases.tsv. */
public class Cases {
  public static class Seat { public String name; }
  public static class PricedSeat extends Seat { public int costCents = 7; }
  public static class Refund { public String name; }
  public enum Tier { FLOOR, BALCONY }
  public record Hold(String seat, int count) { public String seat() { return "seat " + seat; } }

  public static class Order {
    private int price = 4500;
    private final List<String> flags = new ArrayList<>();
    private String seat;
    private int count;
    private String url;
    String internal = "kept";
    public transient String cache;
    public static String shared;
    public String role = "buyer";
    public String trace = "";
    public int getPrice() { return price; }
    public List<String> getFlags() { return flags; }
    public String getSeat() { return seat; }
    public int getCount() { return count; }
    public String getURL() { return url; }
    public String getState() { return internal + cache + shared; }
    public void getNothing() { trace += "called"; }
    private void setSeatName(String name) { seat = name; }
    protected void setCount(int count) { this.count = Math.min(count, 4); }
    Order setURL(String url) { this.url = url; return this; }
    public void setFirst(String value) { trace += value; }
    public void setSecond(String value) { trace += value; }
    public void setTier(Tier tier) { trace += "enum"; }
    public void setTier(String tier) { trace += "text"; }
    public void setLimit(String limit) { trace += "text"; }
    public void setLimit(int limit) { trace += "primitive"; }
  }
  public Order order(Order order) { return order; }

  public static class Values {
    public int count; public Long total; public double ratio; public boolean isPaid; public Boolean isHeld; public String text;
    public Tier tier; public Character row; public Date date; public byte[] data; public Currency currency; public Number number;
    public Seat seat; public List<Seat> seats; public int[] numbers; public SortedSet<String> names; public Deque<Integer> queue;
    public Map<Integer, Tier> tiers; public Iterable<Seat> iterable;
  }
  public Values values(Values values) { return values; }
  public String describe(Object value) { return value.getClass().getSimpleName() + " " + value; }
  public Object echo(Object value) { return value; }
  public Hold hold(Hold hold) { return hold; }

  public static class Conflict { public void setSeat(Seat seat) {} public void setSeat(Refund seat) {} }
  public String conflict(Conflict event) { return "ran"; }

  static class BaseCart<T> { List<T> items; public void setItems(List<T> items) { this.items = items; } }
  interface Labelled { default void setLabel(String label) { ((Cart) this).items.get(0).name += label; } }
  public static class Cart extends BaseCart<Seat> implements Labelled {}
  public String cart(Cart cart) { return cart.items.get(0).name; }
  public <T extends Seat> String bounded(T seat) { return seat.name; }

  public Seat returnSubclass() { return new PricedSeat(); }
  public Object returnSubclassAsObject() { return new PricedSeat(); }
  public List<Seat> returnSubclassInList() { return List.of(new PricedSeat()); }
  public Map<String, Seat[]> returnSubclassInMap() { return Map.of("a", new Seat[] {new PricedSeat()}); }
  public interface Named { default String getName() { return "A1"; } }
  public record Ticket(int costCents) implements Named {}
  public Named returnInterface() { return new Ticket(7); }
  public Iterable<String> returnIterable() { return () -> List.of("a").iterator(); }
  public Object returnEntry() { return Map.entry("a", 1); }

  public static class Shop implements RequestHandler<Seat, String> {
    public String handleRequest(Seat seat, Context context) { return "sold " + seat.name; }
    public String handleRequest(Refund refund, Context context) { return "refunded"; }
    public String handleRequest(Seat seat, Context context, Refund other) { return "three parameters"; }
  }
  static class HiddenBase<I> implements RequestHandler<I, String> {
    public String handleRequest(I input, Context context) { return input.getClass().getSimpleName(); }
  }
  public static class Inherited extends HiddenBase<Seat> {}
  static class HiddenShop implements RequestHandler<Seat, String> {
    public String handleRequest(Seat seat, Context context) { return "sold " + seat.name; }
  }
  public static class InheritedShop extends HiddenShop {}
  public static class Both extends HiddenShop implements RequestStreamHandler {
    public void handleRequest(InputStream input, OutputStream output, Context context) throws IOException { input.transferTo(output); }
  }
  public static class Plain { public String handleRequest(Seat seat, Context context) { return "plain"; } }

  public String skip(Seat seat) { return "one"; }
  public String skip(Seat seat, Refund other) { return "two events"; }
  public String skip(Context context, Seat seat) { return "context first"; }
  public String skip(Seat seat, Context context, Refund other) { return "three"; }
  public String prefer(Seat seat) { return "event"; }
  public String prefer(Context context) { return "context"; }
  public String unusable(Seat seat, Refund other) { return "two events"; }
  public String read(InputStream input) { return "ignored"; }

  public String schedule(ScheduledEvent event) { return event.getDetailType(); }
  public long stream(KinesisEvent event) { return event.getRecords().get(0).getKinesis().getApproximateArrivalTimestamp().getTime(); }
  public String bucket(S3Event event) { return "ran"; }
  public ScheduledEvent returnSchedule() { return new ScheduledEvent(); }

  public void log(Context context) {
    context.getLogger().log("details", LogLevel.DEBUG);
    context.getLogger().log("declined", LogLevel.ERROR);
    LambdaRuntime.getLogger().log("static");
  }
}

package shop;

import com.amazonaws.services.lambda.runtime.Context;
import com.amazonaws.services.lambda.runtime.RequestHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A handler with typed events, and one with streams. */
public class Handlers {
  /** Its method has only type variables, which a subclass binds. */
  public abstract static class Base<I, O> implements RequestHandler<I, O> {
    @Override
    public O handleRequest(I input, Context context) {
      context.getLogger().log("handling " + context.getAwsRequestId());
      return handle(input, context.getRemainingTimeInMillis() > 0);
    }

    abstract O handle(I input, boolean hasTime);
  }

  public enum Tier { FLOOR, BALCONY }

  public record Seat(String row, int number, Tier tier) {}

  public static class Order {
    public Map<String, List<Seat>> seats;
    public Object extra;
    public Instant time;
    private long totalCents;
    private String note;

    public long getTotalCents() {
      return totalCents;
    }

    public void setTotalCents(long totalCents) {
      this.totalCents = totalCents;
    }

    public String getNote() {
      return note;
    }
  }

  public record Receipt(Order order, boolean hasTime, String token) {}

  public static class Checkout extends Base<Order, Receipt> {
    @Override
    Receipt handle(Order order, boolean hasTime) {
      if (order.seats == null) {
        throw new IllegalStateException("no seats");
      }
      order.totalCents += order.seats.get("friday").get(0).number();
      return new Receipt(order, hasTime, UUID.randomUUID() + " " + Math.random());
    }
  }

  public static void echo(InputStream input, OutputStream output) throws IOException {
    input.transferTo(output);
  }
}

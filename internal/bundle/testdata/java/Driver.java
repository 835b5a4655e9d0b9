package burst;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;

/** Reads lines of HANDLER TAB EVENT, and prints the result of each, or "refused" or "failed" and the error. */
public final class Driver {
  public static void main(String[] arguments) throws Exception {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      String[] columns = line.split("\t");
      Client.Reply event = new Client.Reply("\r\nLambda-Runtime-Aws-Request-Id: order-1\r\n");
      event.body = columns[1].getBytes(UTF_8);
      String outcome = "refused ";
      try {
        Handler handler = new Handler(Driver.class.getClassLoader(), columns[0]);
        outcome = "failed ";
        outcome = new String(handler.invoke(event), UTF_8);
      } catch (Exception error) {
        outcome += error;
      }
      System.out.println(outcome);
    }
  }
}

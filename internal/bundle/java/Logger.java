package burst;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Implements LambdaLogger, with the filter of AWS_LAMBDA_LOG_LEVEL and the formats of AWS_LAMBDA_LOG_FORMAT. */
final class Logger {
  private static final String NO_LEVEL = "UNDEFINED";
  private static final List<String> LEVELS = List.of("TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL");
  private static final int MINIMUM_LEVEL_INDEX = LEVELS.indexOf(System.getenv().getOrDefault("AWS_LAMBDA_LOG_LEVEL", "").toUpperCase(Locale.ROOT));
  /** Null unless the format is JSON. */
  private static final DateTimeFormatter TIMESTAMP_FORMAT = "JSON".equalsIgnoreCase(System.getenv("AWS_LAMBDA_LOG_FORMAT"))
      ? DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC) : null;

  private static volatile String requestId;

  private Logger() {}

  static void setRequestId(String id) {
    requestId = id;
  }

  /** Replaces the result of LambdaRuntime.getLogger, which neither filters nor formats, if the package has that class. */
  static void install(ClassLoader loader) throws ReflectiveOperationException {
    if (loader.getResource("com/amazonaws/services/lambda/runtime/LambdaRuntime.class") != null) {
      Field field = loader.loadClass("com.amazonaws.services.lambda.runtime.LambdaRuntime").getDeclaredField("logger");
      field.setAccessible(true);
      field.set(null, Context.createProxy(field.getType(), Logger::log));
    }
  }

  /** The arguments are a String or a byte[], and optionally a LogLevel. As on Lambda, bytes are not formatted. */
  static Object log(Method method, Object[] arguments) {
    String level = arguments.length > 1 ? String.valueOf(arguments[1]) : NO_LEVEL;
    if (level.equals(NO_LEVEL) || LEVELS.indexOf(level) >= MINIMUM_LEVEL_INDEX) {
      String text = arguments[0] instanceof byte[] ? new String((byte[]) arguments[0], UTF_8) : formatMessage(String.valueOf(arguments[0]), level);
      System.out.print(text.endsWith("\n") ? text : text + "\n");
    }
    return null;
  }

  private static String formatMessage(String message, String level) {
    if (TIMESTAMP_FORMAT == null) {
      return level.equals(NO_LEVEL) ? message : "[" + level + "] " + message;
    }
    Map<String, Object> members = new LinkedHashMap<>();
    members.put("timestamp", TIMESTAMP_FORMAT.format(Instant.now()));
    members.put("message", message);
    members.put("level", level);
    if (requestId != null) {
      members.put("AWSRequestId", requestId);
    }
    return new String(Json.format(members), UTF_8);
  }
}

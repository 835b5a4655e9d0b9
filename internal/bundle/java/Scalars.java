package burst;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.Currency;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** The types whose values are JSON strings, numbers or Booleans. */
final class Scalars {
  private static final Map<Class<?>, Function<String, Object>> PARSERS = new HashMap<>();

  static {
    addParser(text -> text, String.class, CharSequence.class);
    addParser(text -> new BigInteger(text).byteValueExact(), byte.class, Byte.class);
    addParser(text -> new BigInteger(text).shortValueExact(), short.class, Short.class);
    addParser(text -> new BigInteger(text).intValueExact(), int.class, Integer.class);
    addParser(text -> new BigInteger(text).longValueExact(), long.class, Long.class);
    addParser(Float::valueOf, float.class, Float.class);
    addParser(Double::valueOf, double.class, Double.class);
    addParser(Scalars::parseBoolean, boolean.class, Boolean.class);
    addParser(Scalars::parseCharacter, char.class, Character.class);
    addParser(String::toCharArray, char[].class);
    addParser(BigDecimal::new, BigDecimal.class);
    addParser(Scalars::parseNumber, Number.class);
    addParser(BigInteger::new, BigInteger.class);
    addParser(UUID::fromString, UUID.class);
    addParser(URI::create, URI.class);
    addParser(Currency::getInstance, Currency.class);
    addParser(text -> text.contains("T") ? Date.from(OffsetDateTime.parse(text).toInstant()) : new Date(Long.parseLong(text)), Date.class);
    addParser(text -> Base64.getDecoder().decode(text), byte[].class);
    addParser(text -> ByteBuffer.wrap(Base64.getDecoder().decode(text)), ByteBuffer.class);
  }

  private Scalars() {}

  private static void addParser(Function<String, Object> parse, Class<?>... types) {
    for (Class<?> type : types) {
      PARSERS.put(type, parse);
    }
  }

  static boolean isScalar(Class<?> type) {
    return PARSERS.containsKey(type) || type.isEnum() || isTime(type) || type.getName().startsWith("org.joda.time.");
  }

  static boolean isTime(Class<?> type) {
    return type.getName().startsWith("java.time.") && !type.isEnum();
  }

  /** Returns null for an unknown constant of an enum, and for an empty string unless type is text or binary. */
  static Object parse(Object json, Class<?> type) throws ReflectiveOperationException {
    String text = json.toString();
    if (type.isAssignableFrom(String.class) || type.isArray() || type == ByteBuffer.class) {
      return PARSERS.get(type).apply(text);
    } else if (text.isEmpty()) {
      return null;
    } else if (type.isEnum()) {
      return findConstant(type, text.trim());
    } else if (json instanceof Json.Numeral && isInteger(type)) {
      text = new BigDecimal(text).toBigInteger().toString(); // Jackson drops a fraction.
    } else if (json instanceof Json.Numeral && (type == boolean.class || type == Boolean.class)) {
      return new BigInteger(text).signum() != 0;
    }
    if (PARSERS.containsKey(type)) {
      return PARSERS.get(type).apply(text.isBlank() ? text : text.trim());
    }
    return isTime(type) ? Times.parse(json, type) : type.getMethod("parse", String.class).invoke(null, text); // Joda-Time reads ISO 8601.
  }

  private static boolean isInteger(Class<?> type) {
    return type == byte.class || type == short.class || type == int.class || type == long.class
        || type == Byte.class || type == Short.class || type == Integer.class || type == Long.class || type == BigInteger.class;
  }

  private static Object findConstant(Class<?> type, String nameOrOrdinal) {
    for (Object constant : type.getEnumConstants()) {
      if (((Enum<?>) constant).name().equals(nameOrOrdinal) || Integer.toString(((Enum<?>) constant).ordinal()).equals(nameOrOrdinal)) {
        return constant;
      }
    }
    return null;
  }

  private static Object parseBoolean(String text) {
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw new IllegalArgumentException("expected true or false");
    }
    return Boolean.valueOf(text);
  }

  private static Object parseCharacter(String text) {
    if (text.length() != 1) {
      throw new IllegalArgumentException("expected one character, found " + text.length());
    }
    return text.charAt(0);
  }

  /** Returns the type that Jackson gives an untyped number. */
  private static Object parseNumber(String text) {
    if (text.contains(".") || text.contains("e") || text.contains("E")) {
      return Double.valueOf(text);
    }
    BigInteger integer = new BigInteger(text);
    return integer.bitLength() < Integer.SIZE ? (Object) integer.intValue() : integer.bitLength() < Long.SIZE ? (Object) integer.longValue() : integer;
  }
}

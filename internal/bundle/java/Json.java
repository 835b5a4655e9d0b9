package burst;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between JSON text and Map, List, String, Number, Boolean and null. The JDK has no parser. */
final class Json {
  private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9][0-9]{0,999})(\\.[0-9]{1,999})?([eE][+-]?[0-9]{1,4})?");
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  private final String text;
  private int index;

  private Json(String text) {
    this.text = text;
  }

  /** Returns each number as a Numeral. */
  static Object parse(String text) {
    Json parser = new Json(text);
    Object value = parser.parseValue();
    if (parser.skipSpace() < text.length()) {
      throw parser.createError("the end");
    }
    return value;
  }

  private Object parseValue() {
    if (accept("{")) {
      Map<String, Object> members = new LinkedHashMap<>();
      for (String separator = ""; !accept("}"); separator = ",") {
        expect(separator);
        expect("\"");
        String name = parseString();
        expect(":");
        members.put(name, parseValue());
      }
      return members;
    } else if (accept("[")) {
      List<Object> elements = new ArrayList<>();
      for (String separator = ""; !accept("]"); separator = ",") {
        expect(separator);
        elements.add(parseValue());
      }
      return elements;
    } else if (accept("\"")) {
      return parseString();
    } else if (accept("true")) {
      return true;
    } else if (accept("false")) {
      return false;
    } else if (accept("null")) {
      return null;
    }
    Matcher number = NUMBER.matcher(text).region(index, text.length());
    if (!number.lookingAt()) {
      throw createError("a value");
    }
    index = number.end();
    return new Numeral(number.group());
  }

  private String parseString() {
    StringBuilder value = new StringBuilder();
    while (index < text.length() && text.charAt(index) >= ' ') {
      char next = text.charAt(index++);
      if (next == '"') {
        return value.toString();
      } else if (next != '\\') {
        value.append(next);
      } else if (text.startsWith("u", index) && index + 5 <= text.length() && text.charAt(index + 1) != '+') {
        value.append((char) Integer.parseUnsignedInt(text, index + 1, index += 5, 16));
      } else if (index < text.length() && ESCAPE_LETTERS.indexOf(text.charAt(index)) >= 0) {
        value.append(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(text.charAt(index++))));
      } else {
        throw createError("an escape sequence");
      }
    }
    throw createError("the end of a string");
  }

  private int skipSpace() {
    while (index < text.length() && " \t\r\n".indexOf(text.charAt(index)) >= 0) {
      index++;
    }
    return index;
  }

  private boolean accept(String token) {
    boolean isNext = text.startsWith(token, skipSpace());
    index += isNext ? token.length() : 0;
    return isNext;
  }

  private void expect(String token) {
    if (!accept(token)) {
      throw createError(token);
    }
  }

  private IllegalArgumentException createError(String expected) {
    return new IllegalArgumentException("expected " + expected + " at index " + index + " of the JSON text");
  }

  /** A number as it was written, which decides its type if the handler declares none. */
  static final class Numeral {
    private final String text;

    private Numeral(String text) {
      this.text = text;
    }

    @Override
    public String toString() {
      return text;
    }
  }

  static byte[] format(Object value) {
    return append(new StringBuilder(), value).toString().getBytes(UTF_8);
  }

  private static StringBuilder append(StringBuilder output, Object value) {
    String separator = "";
    if (value instanceof Map) {
      output.append('{');
      for (Map.Entry<?, ?> member : ((Map<?, ?>) value).entrySet()) {
        append(append(output.append(separator), member.getKey()).append(':'), member.getValue());
        separator = ",";
      }
      return output.append('}');
    } else if (value instanceof List) {
      output.append('[');
      for (Object element : (List<?>) value) {
        append(output.append(separator), element);
        separator = ",";
      }
      return output.append(']');
    } else if (!(value instanceof String)) {
      return output.append(value);
    }
    output.append('"');
    for (char next : ((String) value).toCharArray()) {
      if (next == '"' || next == '\\') {
        output.append('\\').append(next);
      } else if (next < ' ' || Character.isSurrogate(next)) {
        output.append("\\u").append(Integer.toHexString(0x10000 | next), 1, 5);
      } else {
        output.append(next);
      }
    }
    return output.append('"');
  }
}

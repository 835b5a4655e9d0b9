package burst;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.BaseStream;

/** Converts a handler's result to a value of Json. As on Lambda, properties and map values that are null are left out. */
final class Results {
  private Results() {}

  /** As on Lambda, a bean that is the value or one of its elements has only the properties of declaredType, unless that is Object. */
  static Object toJson(Object value, Class<?> declaredType) throws ReflectiveOperationException {
    if (value instanceof Double || value instanceof Float) {
      return Double.isFinite(((Number) value).doubleValue()) ? value : value.toString();
    } else if (value == null || value instanceof Number || value instanceof Boolean) {
      return value;
    } else if (value instanceof Enum) {
      return ((Enum<?>) value).name();
    } else if (value instanceof Date) {
      return ((Date) value).getTime();
    } else if (value instanceof byte[]) {
      return Base64.getEncoder().encodeToString((byte[]) value);
    } else if (value instanceof ByteBuffer) {
      return toJson(copyRemaining((ByteBuffer) value));
    } else if (value instanceof char[]) {
      return new String((char[]) value);
    } else if (Scalars.isTime(value.getClass())) {
      return Times.toJson(value);
    } else if (value instanceof CharSequence || Scalars.isScalar(value.getClass())) {
      return value.toString();
    } else if (value instanceof Optional) {
      return toJson(((Optional<?>) value).orElse(null), declaredType);
    } else if (value instanceof OptionalInt) {
      return ((OptionalInt) value).isPresent() ? ((OptionalInt) value).getAsInt() : null;
    } else if (value instanceof OptionalLong) {
      return ((OptionalLong) value).isPresent() ? ((OptionalLong) value).getAsLong() : null;
    } else if (value instanceof OptionalDouble) {
      return ((OptionalDouble) value).isPresent() ? toJson(((OptionalDouble) value).getAsDouble()) : null;
    } else if (value instanceof Map) {
      return listMembers(((Map<?, ?>) value).entrySet(), declaredType);
    } else if (value instanceof Map.Entry) {
      return listMembers(List.of((Map.Entry<?, ?>) value), Object.class);
    }
    List<Object> elements = new ArrayList<>();
    if (value.getClass().isArray()) {
      for (int index = 0; index < Array.getLength(value); index++) {
        elements.add(toJson(Array.get(value, index), declaredType));
      }
    } else if (value instanceof Collection || value instanceof Iterable && !hasProperties(value.getClass())) {
      for (Object element : (Iterable<?>) value) {
        elements.add(toJson(element, declaredType));
      }
    } else if (value instanceof BaseStream) {
      try (BaseStream<?, ?> stream = (BaseStream<?, ?>) value) {
        for (Iterator<?> iterator = stream.iterator(); iterator.hasNext(); ) {
          elements.add(toJson(iterator.next()));
        }
      }
    } else {
      return listProperties(value, declaredType.isInstance(value) && !Beans.isPlatformClass(declaredType) ? declaredType : value.getClass());
    }
    return elements;
  }

  static Object toJson(Object value) throws ReflectiveOperationException {
    return toJson(value, Object.class);
  }

  private static byte[] copyRemaining(ByteBuffer buffer) {
    byte[] content = new byte[buffer.remaining()];
    buffer.duplicate().get(content);
    return content;
  }

  private static Map<String, Object> listMembers(Collection<? extends Map.Entry<?, ?>> entries, Class<?> declaredType) throws ReflectiveOperationException {
    Map<String, Object> members = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : entries) {
      if (entry.getValue() != null) {
        members.put(formatKey(entry.getKey()), toJson(entry.getValue(), declaredType));
      }
    }
    return members;
  }

  private static String formatKey(Object key) throws ReflectiveOperationException {
    if (key instanceof ZonedDateTime) {
      return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format((ZonedDateTime) key);
    }
    return String.valueOf(key != null && Scalars.isTime(key.getClass()) ? key : toJson(key));
  }

  private static boolean hasProperties(Class<?> type) {
    return Beans.isRecord(type) || !Beans.listGetters(type).isEmpty()
        || Beans.listFields(type).stream().anyMatch(field -> Modifier.isPublic(field.getModifiers()));
  }

  private static Map<String, Object> listProperties(Object bean, Class<?> type) throws ReflectiveOperationException {
    if (Beans.isPlatformClass(type)) {
      throw new IllegalArgumentException("cannot convert " + type.getTypeName() + " to JSON");
    }
    Map<String, Object> properties = new LinkedHashMap<>();
    for (Field field : Beans.listFields(type)) {
      properties.put(field.getName(), Modifier.isPublic(field.getModifiers()) ? field.get(bean) : null);
      if (Beans.isRecord(type)) {
        Method accessor = type.getMethod(field.getName());
        accessor.setAccessible(true);
        properties.put(field.getName(), accessor.invoke(bean));
      }
    }
    for (Map.Entry<String, Method> getter : Beans.listGetters(type).entrySet()) {
      properties.put(getter.getKey(), getter.getValue().invoke(bean));
    }
    return listMembers(properties.entrySet(), Object.class);
  }
}

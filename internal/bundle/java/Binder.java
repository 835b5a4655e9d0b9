package burst;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;

/** Converts between the values of Json and a handler's types: beans, records, collections and scalars. */
final class Binder {
  private static final Map<Class<?>, Function<String, Object>> SCALARS = new HashMap<>();

  static {
    addScalar(text -> text, String.class, CharSequence.class);
    addScalar(text -> new BigDecimal(text).byteValueExact(), byte.class, Byte.class);
    addScalar(text -> new BigDecimal(text).shortValueExact(), short.class, Short.class);
    addScalar(text -> new BigDecimal(text).intValueExact(), int.class, Integer.class);
    addScalar(text -> new BigDecimal(text).longValueExact(), long.class, Long.class);
    addScalar(Float::valueOf, float.class, Float.class);
    addScalar(Double::valueOf, double.class, Double.class);
    addScalar(text -> (Boolean) Json.parse(text), boolean.class, Boolean.class);
    addScalar(BigDecimal::new, BigDecimal.class, Number.class);
    addScalar(BigInteger::new, BigInteger.class);
    addScalar(UUID::fromString, UUID.class);
    addScalar(URI::create, URI.class);
    addScalar(text -> new Date(Long.parseLong(text)), Date.class);
    addScalar(text -> Base64.getDecoder().decode(text), byte[].class);
    addScalar(text -> ByteBuffer.wrap(Base64.getDecoder().decode(text)), ByteBuffer.class);
  }

  private Binder() {}

  private static void addScalar(Function<String, Object> parse, Class<?>... types) {
    for (Class<?> type : types) {
      SCALARS.put(type, parse);
    }
  }

  /** Maps the type variables of type and its supertypes to their arguments, in which those of outer are replaced. */
  static Map<Type, Type> collectTypeArguments(Type type, Map<Type, Type> outer) {
    Map<Type, Type> arguments = new HashMap<>(outer);
    Class<?> raw = getRawType(type, outer);
    arguments.keySet().removeAll(List.of(raw.getTypeParameters()));
    if (type instanceof ParameterizedType) {
      Type[] actual = ((ParameterizedType) type).getActualTypeArguments();
      for (int index = 0; index < actual.length; index++) {
        arguments.put(raw.getTypeParameters()[index], resolve(actual[index], outer));
      }
    }
    for (Type parent : raw.getGenericInterfaces()) {
      arguments = collectTypeArguments(parent, arguments);
    }
    return raw.getGenericSuperclass() == null ? arguments : collectTypeArguments(raw.getGenericSuperclass(), arguments);
  }

  private static Type resolve(Type type, Map<Type, Type> arguments) {
    if (type instanceof TypeVariable) {
      return arguments.getOrDefault(type, Object.class);
    }
    return type instanceof WildcardType ? resolve(((WildcardType) type).getUpperBounds()[0], arguments) : type;
  }

  private static Class<?> getRawType(Type unresolved, Map<Type, Type> arguments) {
    Type type = resolve(unresolved, arguments);
    if (type instanceof GenericArrayType) {
      return Array.newInstance(getRawType(((GenericArrayType) type).getGenericComponentType(), arguments), 0).getClass();
    }
    return (Class<?>) (type instanceof ParameterizedType ? ((ParameterizedType) type).getRawType() : type);
  }

  @SuppressWarnings("unchecked")
  static Object fromJson(Object json, Type unresolved, Map<Type, Type> outer) throws ReflectiveOperationException {
    Type type = resolve(unresolved, outer);
    Class<?> raw = getRawType(type, outer);
    if (json == null) {
      return Array.get(Array.newInstance(raw, 1), 0); // null, or a primitive's zero
    } else if (raw == Object.class && json instanceof BigDecimal) {
      return narrowNumber((BigDecimal) json);
    } else if (raw == Object.class) {
      return json instanceof Map ? fromJson(json, Map.class, Map.of()) : json instanceof List ? fromJson(json, List.class, Map.of()) : json;
    } else if (!(json instanceof Map || json instanceof List)) {
      return parseScalar(json.toString(), raw);
    } else if (json instanceof List && raw.isArray()) {
      Type elementType = type instanceof GenericArrayType ? ((GenericArrayType) type).getGenericComponentType() : raw.getComponentType();
      Object array = Array.newInstance(raw.getComponentType(), ((List<?>) json).size());
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, fromJson(((List<?>) json).get(index), elementType, outer));
      }
      return array;
    }
    Map<Type, Type> arguments = collectTypeArguments(type, outer);
    if (json instanceof List && Collection.class.isAssignableFrom(raw)) {
      Collection<Object> elements = (Collection<Object>) (!raw.isInterface() ? create(raw) : raw == Set.class ? new LinkedHashSet<>() : new ArrayList<>());
      for (Object element : (List<?>) json) {
        elements.add(fromJson(element, Collection.class.getTypeParameters()[0], arguments));
      }
      return raw.cast(elements);
    } else if (json instanceof Map && Map.class.isAssignableFrom(raw)) {
      Map<Object, Object> members = (Map<Object, Object>) (raw.isInterface() ? new LinkedHashMap<>() : create(raw));
      Type[] variables = Map.class.getTypeParameters();
      for (Map.Entry<?, ?> member : ((Map<?, ?>) json).entrySet()) {
        members.put(fromJson(member.getKey(), variables[0], arguments), fromJson(member.getValue(), variables[1], arguments));
      }
      return raw.cast(members);
    } else if (json instanceof List || raw.isPrimitive() || raw.isArray() || isPlatformClass(raw)) {
      throw new IllegalArgumentException("cannot convert a JSON " + (json instanceof List ? "array" : "object") + " to " + raw.getTypeName());
    }
    return isRecord(raw) ? bindRecord((Map<String, Object>) json, raw, arguments) : bindBean((Map<String, Object>) json, raw, arguments);
  }

  /** Returns the type that Jackson gives an untyped number. */
  private static Object narrowNumber(BigDecimal number) {
    if (number.scale() != 0) {
      return number.doubleValue();
    }
    BigInteger integer = number.toBigInteger();
    return integer.bitLength() < Integer.SIZE ? (Object) integer.intValue() : integer.bitLength() < Long.SIZE ? (Object) integer.longValue() : integer;
  }

  private static Object parseScalar(String text, Class<?> type) throws ReflectiveOperationException {
    if (SCALARS.containsKey(type)) {
      return SCALARS.get(type).apply(text);
    }
    Method parse = type.isEnum() ? type.getMethod("valueOf", String.class) : findTimeParser(type);
    if (parse == null) {
      throw new IllegalArgumentException("cannot convert a JSON string, number or Boolean to " + type.getTypeName());
    }
    parse.trySetAccessible();
    return parse.invoke(null, text);
  }

  /** Returns null unless type is a value of java.time or Joda-Time, which are written in ISO 8601. */
  private static Method findTimeParser(Class<?> type) throws NoSuchMethodException {
    if (type.getName().startsWith("java.time.")) {
      return type.getMethod("parse", CharSequence.class);
    }
    return type.getName().startsWith("org.joda.time.") ? type.getMethod("parse", String.class) : null;
  }

  private static boolean isPlatformClass(Class<?> type) {
    return type.getName().startsWith("java.");
  }

  private static boolean isRecord(Class<?> type) {
    return type.getSuperclass() != null && type.getSuperclass().getName().equals("java.lang.Record");
  }

  private static Object create(Class<?> type) throws ReflectiveOperationException {
    Constructor<?> constructor = type.getDeclaredConstructor();
    constructor.trySetAccessible();
    return constructor.newInstance();
  }

  /** Lists the instance fields of type, those of its superclasses first. */
  private static List<Field> listFields(Class<?> type) {
    List<Field> fields = isPlatformClass(type) ? new ArrayList<>() : listFields(type.getSuperclass());
    for (Field field : type.getDeclaredFields()) {
      if (!isPlatformClass(type) && (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0 && !field.isSynthetic()) {
        field.setAccessible(true);
        fields.add(field);
      }
    }
    return fields;
  }

  /** Returns the public getters or setters of type by their properties' names, which begin in lower case as Jackson's do. */
  private static Map<String, Method> listAccessors(Class<?> type, boolean areSetters) {
    Map<String, Method> accessors = new LinkedHashMap<>();
    Method[] methods = type.getMethods();
    Arrays.sort(methods, Comparator.comparing(Method::isBridge).thenComparing(Method::getName));
    for (Method method : methods) {
      boolean isBoolean = method.getReturnType() == boolean.class || method.getReturnType() == Boolean.class;
      String prefix = areSetters ? "set" : isBoolean && method.getName().startsWith("is") ? "is" : "get";
      if (method.getName().startsWith(prefix) && method.getName().length() > prefix.length() && method.getParameterCount() == (areSetters ? 1 : 0)
          && !Modifier.isStatic(method.getModifiers()) && method.getDeclaringClass() != Object.class) {
        char[] name = method.getName().substring(prefix.length()).toCharArray();
        for (int index = 0; index < name.length && Character.isUpperCase(name[index]); index++) {
          name[index] = Character.toLowerCase(name[index]);
        }
        method.trySetAccessible();
        accessors.putIfAbsent(new String(name), method);
      }
    }
    return accessors;
  }

  /** Lets a member match a property that differs in letter case, unless another member matches it exactly. */
  private static Function<String, String> indexMemberNames(Map<String, Object> json) {
    Map<String, String> names = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    json.keySet().forEach(name -> names.put(name, name));
    return property -> json.containsKey(property) ? property : names.get(property);
  }

  private static Object bindRecord(Map<String, Object> json, Class<?> type, Map<Type, Type> arguments) throws ReflectiveOperationException {
    Function<String, String> findMember = indexMemberNames(json);
    List<Field> fields = listFields(type);
    Object[] values = new Object[fields.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = fromJson(json.get(findMember.apply(fields.get(index).getName())), fields.get(index).getGenericType(), arguments);
    }
    Constructor<?> constructor = type.getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values);
  }

  /** Sets each property through its setter, or else through a field that is public or has a getter. */
  private static Object bindBean(Map<String, Object> json, Class<?> type, Map<Type, Type> arguments) throws ReflectiveOperationException {
    Object bean = create(type);
    Function<String, String> findMember = indexMemberNames(json);
    Map<String, Method> setters = listAccessors(type, true);
    Set<String> getterNames = listAccessors(type, false).keySet();
    for (Field field : listFields(type)) {
      String member = findMember.apply(field.getName());
      if (member != null && !setters.containsKey(field.getName()) && (Modifier.isPublic(field.getModifiers()) || getterNames.contains(field.getName()))) {
        field.set(bean, fromJson(json.get(member), field.getGenericType(), arguments));
      }
    }
    for (Map.Entry<String, Method> setter : setters.entrySet()) {
      String member = findMember.apply(setter.getKey());
      if (member != null) {
        setter.getValue().invoke(bean, fromJson(json.get(member), setter.getValue().getGenericParameterTypes()[0], arguments));
      }
    }
    return bean;
  }

  static Object toJson(Object value) throws ReflectiveOperationException {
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
    } else if (value instanceof CharSequence || value instanceof Character || SCALARS.containsKey(value.getClass()) || findTimeParser(value.getClass()) != null) {
      return value.toString();
    } else if (value instanceof Collection) {
      return toJson(((Collection<?>) value).toArray());
    } else if (value.getClass().isArray()) {
      List<Object> elements = new ArrayList<>();
      for (int index = 0; index < Array.getLength(value); index++) {
        elements.add(toJson(Array.get(value, index)));
      }
      return elements;
    } else if (value instanceof Map) {
      Map<String, Object> members = new LinkedHashMap<>();
      for (Map.Entry<?, ?> member : ((Map<?, ?>) value).entrySet()) {
        members.put(String.valueOf(toJson(member.getKey())), toJson(member.getValue()));
      }
      return members;
    }
    return listProperties(value);
  }

  private static byte[] copyRemaining(ByteBuffer buffer) {
    byte[] content = new byte[buffer.remaining()];
    buffer.duplicate().get(content);
    return content;
  }

  /** Leaves out the properties that are null, as Lambda does. */
  private static Map<String, Object> listProperties(Object bean) throws ReflectiveOperationException {
    Class<?> type = bean.getClass();
    if (isPlatformClass(type)) {
      throw new IllegalArgumentException("cannot convert " + type.getTypeName() + " to JSON");
    }
    Map<String, Object> properties = new LinkedHashMap<>();
    for (Field field : listFields(type)) {
      properties.put(field.getName(), isRecord(type) || Modifier.isPublic(field.getModifiers()) ? toJson(field.get(bean)) : null);
    }
    for (Map.Entry<String, Method> getter : listAccessors(type, false).entrySet()) {
      properties.put(getter.getKey(), toJson(getter.getValue().invoke(bean)));
    }
    properties.values().removeIf(value -> value == null);
    return properties;
  }
}

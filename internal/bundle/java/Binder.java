package burst;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Converts a value of Json to a handler's event type, by the rules of the Jackson mapper in AWS's runtime client. */
final class Binder {
  private Binder() {}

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
      return arguments.containsKey(type) ? arguments.get(type) : getRawType(((TypeVariable<?>) type).getBounds()[0], arguments);
    }
    return type instanceof WildcardType ? resolve(((WildcardType) type).getUpperBounds()[0], arguments) : type;
  }

  static Class<?> getRawType(Type unresolved, Map<Type, Type> arguments) {
    Type type = resolve(unresolved, arguments);
    if (type instanceof GenericArrayType) {
      return Array.newInstance(getRawType(((GenericArrayType) type).getGenericComponentType(), arguments), 0).getClass();
    }
    return (Class<?>) (type instanceof ParameterizedType ? ((ParameterizedType) type).getRawType() : type);
  }

  /** Returns the class of the innermost elements of an array, collection, map or Optional, and otherwise that of the type itself. */
  static Class<?> getElementClass(Type unresolved, Map<Type, Type> outer) {
    Type type = resolve(unresolved, outer);
    Class<?> raw = getRawType(type, outer);
    if (raw.isArray()) {
      return getElementClass(type instanceof GenericArrayType ? ((GenericArrayType) type).getGenericComponentType() : raw.getComponentType(), outer);
    } else if (type instanceof ParameterizedType && Beans.isPlatformClass(raw)
        && (Collection.class.isAssignableFrom(raw) || Map.class.isAssignableFrom(raw) || raw == Optional.class)) {
      Type[] actual = ((ParameterizedType) type).getActualTypeArguments();
      return getElementClass(actual[actual.length - 1], outer);
    }
    return raw;
  }

  static Object fromJson(Object json, Type unresolved, Map<Type, Type> outer) throws ReflectiveOperationException {
    Type type = resolve(unresolved, outer);
    Class<?> raw = getRawType(type, outer);
    if (raw == Optional.class) {
      return Optional.ofNullable(fromJson(json, Optional.class.getTypeParameters()[0], collectTypeArguments(type, outer)));
    } else if (raw == OptionalInt.class) {
      Integer value = (Integer) fromJson(json, Integer.class, outer);
      return value == null ? OptionalInt.empty() : OptionalInt.of(value);
    } else if (raw == OptionalLong.class) {
      Long value = (Long) fromJson(json, Long.class, outer);
      return value == null ? OptionalLong.empty() : OptionalLong.of(value);
    } else if (raw == OptionalDouble.class) {
      Double value = (Double) fromJson(json, Double.class, outer);
      return value == null ? OptionalDouble.empty() : OptionalDouble.of(value);
    } else if (json == null || raw == Void.class) {
      return Array.get(Array.newInstance(raw, 1), 0); // null, or a primitive's zero
    } else if (raw == Object.class) {
      Class<?> natural = json instanceof Map ? Map.class : json instanceof List ? List.class : json instanceof Json.Numeral ? Number.class : null;
      return natural == null ? json : fromJson(json, natural, Map.of());
    } else if (Scalars.isScalar(raw) && !(json instanceof Map || json instanceof List)) {
      Object scalar = Scalars.parse(json, raw);
      return scalar == null ? fromJson(null, raw, outer) : scalar;
    } else if ("".equals(json)) {
      return null;
    } else if (raw.isArray() || raw == Iterable.class || Collection.class.isAssignableFrom(raw)) {
      return bindElements(json instanceof List ? (List<?>) json : List.of(json), type, outer);
    } else if (json instanceof List && Scalars.isTime(raw) && Times.isFieldList((List<?>) json, raw)) {
      return Times.parseFields((List<?>) json, raw);
    } else if (json instanceof List && (((List<?>) json).size() == 1 || ((List<?>) json).isEmpty() && !raw.isPrimitive())) {
      return fromJson(((List<?>) json).isEmpty() ? null : ((List<?>) json).get(0), type, outer);
    } else if (json instanceof Map && Map.class.isAssignableFrom(raw)) {
      return bindMap((Map<?, ?>) json, raw, collectTypeArguments(type, outer));
    } else if (!(json instanceof Map) || Scalars.isScalar(raw) || Beans.isPlatformClass(raw)) {
      String kind = json instanceof Map ? "object" : json instanceof List ? "array" : "string, number or Boolean";
      throw new IllegalArgumentException("cannot convert a JSON " + kind + " to " + raw.getTypeName());
    }
    Map<Type, Type> arguments = collectTypeArguments(type, outer);
    return Beans.isRecord(raw) ? bindRecord((Map<?, ?>) json, raw, arguments) : bindBean((Map<?, ?>) json, raw, arguments);
  }

  @SuppressWarnings("unchecked")
  private static Object bindElements(List<?> json, Type type, Map<Type, Type> outer) throws ReflectiveOperationException {
    Class<?> raw = getRawType(type, outer);
    if (raw.isArray()) {
      Type elementType = type instanceof GenericArrayType ? ((GenericArrayType) type).getGenericComponentType() : raw.getComponentType();
      Object array = Array.newInstance(raw.getComponentType(), json.size());
      for (int index = 0; index < json.size(); index++) {
        Array.set(array, index, fromJson(json.get(index), elementType, outer));
      }
      return array;
    }
    Collection<Object> elements = (Collection<Object>) createContainer(raw);
    Map<Type, Type> arguments = collectTypeArguments(type, outer);
    for (Object element : json) {
      elements.add(fromJson(element, Iterable.class.getTypeParameters()[0], arguments));
    }
    return elements;
  }

  @SuppressWarnings("unchecked")
  private static Object bindMap(Map<?, ?> json, Class<?> type, Map<Type, Type> arguments) throws ReflectiveOperationException {
    Map<Object, Object> members = (Map<Object, Object>) createContainer(type);
    Type[] variables = Map.class.getTypeParameters();
    Class<?> keyType = getRawType(variables[0], arguments);
    for (Map.Entry<?, ?> member : json.entrySet()) {
      Object key = Scalars.isTime(keyType) ? Times.parseIso((String) member.getKey(), keyType) : fromJson(member.getKey(), variables[0], arguments);
      members.put(key, fromJson(member.getValue(), variables[1], arguments));
    }
    return members;
  }

  private static Object createContainer(Class<?> type) throws ReflectiveOperationException {
    if (!Modifier.isAbstract(type.getModifiers())) {
      return create(type);
    } else if (Map.class.isAssignableFrom(type)) {
      return type.cast(SortedMap.class.isAssignableFrom(type) ? new TreeMap<>() : new LinkedHashMap<>());
    } else if (Set.class.isAssignableFrom(type)) {
      return type.cast(SortedSet.class.isAssignableFrom(type) ? new TreeSet<>() : new HashSet<>());
    }
    return type.cast(Queue.class.isAssignableFrom(type) ? new LinkedList<>() : new ArrayList<>());
  }

  private static Object create(Class<?> type) throws ReflectiveOperationException {
    Constructor<?> constructor = type.getDeclaredConstructor();
    constructor.trySetAccessible();
    return constructor.newInstance();
  }

  private static Object bindRecord(Map<?, ?> json, Class<?> type, Map<Type, Type> arguments) throws ReflectiveOperationException {
    List<Field> fields = Beans.listFields(type);
    Object[] values = new Object[fields.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = fromJson(json.get(fields.get(index).getName()), fields.get(index).getGenericType(), arguments);
    }
    Constructor<?> constructor = type.getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(values);
  }

  /** Sets the properties in the order of the members, and ignores the other members. */
  private static Object bindBean(Map<?, ?> json, Class<?> type, Map<Type, Type> arguments) throws ReflectiveOperationException {
    Object bean = create(type);
    Map<String, Member> mutators = Beans.listMutators(type);
    boolean isAwsEvent = AwsEvents.isEventClass(type);
    for (Map.Entry<?, ?> member : json.entrySet()) {
      String name = (String) member.getKey();
      Member mutator = mutators.get(isAwsEvent ? AwsEvents.findProperty(mutators.keySet(), name) : name);
      if (mutator == null) {
        continue;
      }
      Type valueType = mutator instanceof Field ? ((Field) mutator).getGenericType() : ((Method) mutator).getGenericParameterTypes()[0];
      Object value = isAwsEvent && valueType == Date.class ? AwsEvents.parseDate(member.getValue()) : fromJson(member.getValue(), valueType, arguments);
      if (mutator instanceof Field) {
        ((Field) mutator).set(bean, value);
      } else {
        ((Method) mutator).invoke(bean, value);
      }
    }
    return bean;
  }
}

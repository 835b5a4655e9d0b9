package burst;

import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the properties of a class as the Jackson mapper in AWS's runtime client does. */
final class Beans {
  private static final Map<Class<?>, Map<String, Member>> MUTATORS = new HashMap<>();

  private Beans() {}

  static boolean isPlatformClass(Class<?> type) {
    return type.getName().startsWith("java.");
  }

  static boolean isRecord(Class<?> type) {
    return type.getSuperclass() != null && type.getSuperclass().getName().equals("java.lang.Record");
  }

  /** Lists the instance fields of type, those of its superclasses first. */
  static List<Field> listFields(Class<?> type) {
    if (type == null || isPlatformClass(type)) {
      return new ArrayList<>();
    }
    List<Field> fields = listFields(type.getSuperclass());
    for (Field field : type.getDeclaredFields()) {
      if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0 && !field.isSynthetic()) {
        field.setAccessible(true);
        fields.add(field);
      }
    }
    return fields;
  }

  /** Returns for each property its setter, of any visibility, or else its public field. A getter does not make a field writable. */
  static Map<String, Member> listMutators(Class<?> type) {
    return MUTATORS.computeIfAbsent(type, Beans::findMutators);
  }

  private static Map<String, Member> findMutators(Class<?> type) {
    Map<String, Member> mutators = new HashMap<>();
    for (Field field : listFields(type)) {
      if (Modifier.isPublic(field.getModifiers())) {
        mutators.put(field.getName(), field);
      }
    }
    Map<String, List<Method>> overloads = new HashMap<>();
    collectSetters(type, overloads);
    overloads.forEach((name, setters) -> mutators.put(name, selectSetter(setters)));
    return mutators;
  }

  /** Adds the setters of type and then those of its supertypes, unless a subtype has one for the property. */
  private static void collectSetters(Class<?> type, Map<String, List<Method>> overloads) {
    for (Method method : type.getDeclaredMethods()) {
      String name = getPropertyName(method, "set");
      // A bridge has no generic types, and the method that it calls is in the same class or a superclass.
      if (name != null && method.getParameterCount() == 1 && !method.isSynthetic() && method.trySetAccessible()) {
        List<Method> setters = overloads.computeIfAbsent(name, key -> new ArrayList<>());
        if (setters.isEmpty() || setters.get(0).getDeclaringClass() == type) {
          setters.add(method);
        }
      }
    }
    if (type.getSuperclass() != null) {
      collectSetters(type.getSuperclass(), overloads);
    }
    for (Class<?> parent : type.getInterfaces()) {
      collectSetters(parent, overloads);
    }
  }

  private static Method selectSetter(List<Method> overloads) {
    overloads.sort(Comparator.comparingInt(Beans::rankSetter).reversed());
    if (overloads.size() > 1 && rankSetter(overloads.get(0)) == rankSetter(overloads.get(1))) {
      throw new IllegalArgumentException("the setters " + overloads.get(0) + " and " + overloads.get(1) + " conflict; rename one");
    }
    return overloads.get(0);
  }

  private static int rankSetter(Method setter) {
    Class<?> parameter = setter.getParameterTypes()[0];
    return parameter.isPrimitive() ? 2 : parameter == String.class ? 1 : 0;
  }

  /** Returns the public getter of each property. Of getX and isX, that is the first. */
  static Map<String, Method> listGetters(Class<?> type) {
    Map<String, Method> getters = new LinkedHashMap<>();
    Method[] methods = type.getMethods();
    Arrays.sort(methods, Comparator.comparing(Method::getName));
    for (Method method : methods) {
      boolean isBoolean = method.getReturnType() == boolean.class || method.getReturnType() == Boolean.class;
      String name = getPropertyName(method, isBoolean && method.getName().startsWith("is") ? "is" : "get");
      if (name != null && method.getParameterCount() == 0 && method.getReturnType() != void.class && method.getDeclaringClass() != Object.class) {
        method.trySetAccessible();
        getters.putIfAbsent(name, method);
      }
    }
    return getters;
  }

  /** Returns null unless method is an instance method with prefix. By the JavaBeans rule, getSeat gives "seat" and getURL gives "URL". */
  private static String getPropertyName(Method method, String prefix) {
    if (!method.getName().startsWith(prefix) || method.getName().equals(prefix) || Modifier.isStatic(method.getModifiers())) {
      return null;
    }
    String name = method.getName().substring(prefix.length());
    return name.length() > 1 && Character.isUpperCase(name.charAt(1)) ? name : Character.toLowerCase(name.charAt(0)) + name.substring(1);
  }
}

package burst;

import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Selects a handler's method as AWS's runtime client does. */
final class HandlerMethods {
  private static final String PACKAGE_PREFIX = "com.amazonaws.services.lambda.runtime.";
  /** The parameter lists that Lambda calls: E is an event, I an InputStream, O an OutputStream and C the Context. */
  private static final Set<String> SIGNATURES = Set.of("", "E", "I", "O", "C", "EC", "IO", "IC", "OC", "IOC");

  private HandlerMethods() {}

  /** Returns the method of Lambda's interface, whatever overloads type has. */
  static Method findInterfaceMethod(Class<?> type) throws Bootstrap.PlatformError {
    for (String name : List.of("RequestStreamHandler", "RequestHandler")) {
      Class<?> implemented = findInterface(type, PACKAGE_PREFIX + name);
      if (implemented != null) {
        return selectOverload(implemented, "handleRequest");
      }
    }
    throw createError(type + " implements neither RequestHandler nor RequestStreamHandler; name its method, as in " + type.getName() + "::handleRequest");
  }

  private static Class<?> findInterface(Class<?> type, String name) {
    if (type == null || type.getName().equals(name)) {
      return type;
    }
    Class<?> found = findInterface(type.getSuperclass(), name);
    for (Class<?> parent : type.getInterfaces()) {
      found = found == null ? findInterface(parent, name) : found;
    }
    return found;
  }

  /** Refuses a tie, which on Lambda the unspecified order of Class.getMethods decides. */
  static Method selectOverload(Class<?> type, String name) throws Bootstrap.PlatformError {
    List<Method> overloads = new ArrayList<>();
    for (Method method : type.getMethods()) {
      if (method.getName().equals(name) && SIGNATURES.contains(formatSignature(method)) && findDeclaration(method) != null) {
        overloads.add(method);
      }
    }
    overloads.sort(Comparator.comparingInt(HandlerMethods::rankOverload).reversed());
    if (overloads.isEmpty()) {
      throw createError(type + " has no public method " + name + " that takes an event or streams, and then optionally the Context");
    }
    Method selected = overloads.get(0);
    for (Method other : overloads) {
      if (rankOverload(other) == rankOverload(selected) && !Arrays.equals(other.getParameterTypes(), selected.getParameterTypes())) {
        throw createError("the handler may be " + selected + " or " + other + "; rename one, or name only the class of a RequestHandler");
      }
    }
    return findDeclaration(selected);
  }

  private static String formatSignature(Method method) {
    StringBuilder signature = new StringBuilder();
    for (Class<?> type : method.getParameterTypes()) {
      signature.append(type == InputStream.class ? 'I' : type == OutputStream.class ? 'O' : Context.isContextType(type) ? 'C' : 'E');
    }
    return signature.toString();
  }

  /** A bridge ranks last. Among the others, each parameter counts once, and the Context twice. */
  private static int rankOverload(Method method) {
    String signature = formatSignature(method);
    return (method.isBridge() ? 0 : 10) + signature.length() + (signature.endsWith("C") ? 1 : 0);
  }

  /**
   * Returns the method with the generic types, which javac omits from the bridge that exposes a method of a package-private class.
   * Returns null for any other bridge, whose target is an overload of its own.
   */
  private static Method findDeclaration(Method method) {
    if (!method.isBridge()) {
      return method;
    }
    for (Class<?> type = method.getDeclaringClass().getSuperclass(); type != null; type = type.getSuperclass()) {
      for (Method inherited : type.getDeclaredMethods()) {
        if (inherited.getName().equals(method.getName()) && Arrays.equals(inherited.getParameterTypes(), method.getParameterTypes()) && !inherited.isBridge()) {
          return Modifier.isPublic(type.getModifiers()) || Modifier.isAbstract(inherited.getModifiers()) ? null : inherited;
        }
      }
    }
    return null;
  }

  private static Bootstrap.PlatformError createError(String message) {
    return new Bootstrap.PlatformError("Runtime.HandlerNotFound", message, null);
  }
}

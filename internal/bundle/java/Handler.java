package burst;

import static java.nio.charset.StandardCharsets.UTF_8;

import burst.Bootstrap.PlatformError;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;

/** The method that CLASS or CLASS::METHOD names, with the instance on which it is called. */
final class Handler {
  private static final String TRACE_PROPERTY = "com.amazonaws.xray.traceHeader";

  private final Method method;
  private final Object instance;
  private final Type[] parameterTypes;
  private final Map<Type, Type> typeArguments;

  Handler(ClassLoader loader, String name) throws Exception {
    String[] parts = name.split("::", 2);
    String methodName = parts.length == 2 ? parts[1] : "handleRequest";
    Class<?> type = Class.forName(parts[0], true, loader);
    // Lambda prefers the overload with the most parameters, and then one that takes the context.
    method = Arrays.stream(type.getMethods())
        .filter(candidate -> candidate.getName().equals(methodName))
        .max(Comparator.comparing((Method candidate) -> !candidate.isBridge())
            .thenComparing(Method::getParameterCount)
            .thenComparing(candidate -> Arrays.stream(candidate.getParameterTypes()).anyMatch(Context::isContextType))
            .thenComparing(Method::toString))
        .orElseThrow(() -> new PlatformError("Runtime.HandlerNotFound", "class " + parts[0] + " has no public method " + methodName, null));
    method.trySetAccessible();
    parameterTypes = method.getGenericParameterTypes();
    typeArguments = Binder.collectTypeArguments(type, Map.of());
    instance = Modifier.isStatic(method.getModifiers()) ? null : type.getConstructor().newInstance();
    for (Class<?> parameter : method.getParameterTypes()) {
      if (Context.isContextType(parameter)) {
        Context.create(parameter, null); // Every copy would generate the proxy's class.
      }
    }
  }

  /** Returns the encoded result for one event. */
  byte[] invoke(Client.Reply event) throws Exception {
    String traceId = event.getHeader("Lambda-Runtime-Trace-Id");
    if (traceId == null) {
      System.clearProperty(TRACE_PROPERTY);
    } else {
      System.setProperty(TRACE_PROPERTY, traceId);
    }
    Object[] arguments = new Object[parameterTypes.length];
    ByteArrayOutputStream output = null;
    for (int index = 0; index < arguments.length; index++) {
      Type type = parameterTypes[index];
      if (type == InputStream.class) {
        arguments[index] = new ByteArrayInputStream(event.body);
      } else if (type == OutputStream.class) {
        arguments[index] = output = new ByteArrayOutputStream();
      } else if (Context.isContextType(type)) {
        arguments[index] = Context.create((Class<?>) type, event);
      } else {
        arguments[index] = decodeEvent(event.body, type);
      }
    }
    Object result = method.invoke(instance, arguments);
    try {
      return output != null ? output.toByteArray() : Json.format(Binder.toJson(result));
    } catch (Exception | StackOverflowError error) {
      throw new PlatformError("Runtime.MarshalError", "Unable to marshal response", error);
    }
  }

  private Object decodeEvent(byte[] body, Type type) throws PlatformError {
    try {
      String text = body.length == 0 ? "{}" : UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return Binder.fromJson(Json.parse(text), type, typeArguments);
    } catch (Exception | StackOverflowError error) {
      throw new PlatformError("Runtime.UnmarshalError", "Unable to unmarshal input", error);
    }
  }
}

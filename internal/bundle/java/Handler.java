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
import java.util.Map;

/** The method that CLASS or CLASS::METHOD names, with the instance on which it is called. */
final class Handler {
  private static final String TRACE_PROPERTY = "com.amazonaws.xray.traceHeader";
  private static final String CUSTOM_SERIALIZER_RESOURCE = "META-INF/services/com.amazonaws.services.lambda.runtime.CustomPojoSerializer";

  private final Method method;
  private final Object instance;
  private final Type[] parameterTypes;
  private final Map<Type, Type> typeArguments;
  /** The declared class of the result or of its elements. Null if the method takes a stream, because Lambda then ignores its result. */
  private final Class<?> resultType;

  Handler(ClassLoader loader, String name) throws Exception {
    String[] parts = name.split("::", 2);
    Logger.install(loader);
    Class<?> type = Class.forName(parts[0], true, loader);
    method = parts.length == 2 ? HandlerMethods.selectOverload(type, parts[1]) : HandlerMethods.findInterfaceMethod(type);
    method.trySetAccessible();
    parameterTypes = method.getGenericParameterTypes();
    typeArguments = Binder.collectTypeArguments(type, Map.of());
    boolean takesStream = parameterTypes.length > 0 && (parameterTypes[0] == InputStream.class || parameterTypes[0] == OutputStream.class);
    resultType = takesStream ? null : Binder.getElementClass(method.getGenericReturnType(), typeArguments);
    if (!takesStream) {
      checkMapping(loader);
    }
    instance = Modifier.isStatic(method.getModifiers()) ? null : type.getConstructor().newInstance();
    for (Class<?> parameter : method.getParameterTypes()) {
      if (Context.isContextType(parameter)) {
        Context.create(parameter, null); // Every copy would generate the proxy's class.
      }
    }
  }

  /** Fails the deploy of a handler whose events or results Lambda would convert differently, or not at all. */
  private void checkMapping(ClassLoader loader) throws PlatformError {
    boolean takesEvent = parameterTypes.length > 0 && !Context.isContextType(parameterTypes[0]);
    Class<?> eventType = takesEvent ? Binder.getRawType(parameterTypes[0], typeArguments) : Object.class;
    if (loader.getResource(CUSTOM_SERIALIZER_RESOURCE) != null) {
      throw new PlatformError("Runtime.UnsupportedHandler", "a CustomPojoSerializer is not supported; call it in a RequestStreamHandler, or remove " + CUSTOM_SERIALIZER_RESOURCE, null);
    } else if (AwsEvents.isUnsupportedEvent(eventType)) {
      throw new PlatformError("Runtime.UnsupportedHandler", "an event of " + eventType + " is not supported; take a Map, a class of your own or an InputStream", null);
    } else if (AwsEvents.isUnsupportedResult(resultType)) {
      throw new PlatformError("Runtime.UnsupportedHandler", "a result of " + resultType + " is not supported; return a Map or a class of your own", null);
    } else if (!Beans.isPlatformClass(eventType) && !Scalars.isScalar(eventType)) {
      Beans.listMutators(eventType); // fails for conflicting setters
    }
  }

  /** Returns the encoded result for one event. */
  byte[] invoke(Client.Reply event) throws Exception {
    Logger.setRequestId(event.getHeader("Lambda-Runtime-Aws-Request-Id"));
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
      return output != null ? output.toByteArray() : Json.format(resultType == null ? null : Results.toJson(result, resultType));
    } catch (Exception | StackOverflowError error) {
      throw new PlatformError("Runtime.MarshalError", "Unable to marshal response", error);
    }
  }

  private Object decodeEvent(byte[] body, Type type) throws PlatformError {
    try {
      String text = body.length == 0 ? "{}" : UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return Binder.fromJson(Json.parse(text.startsWith("\uFEFF") ? text.substring(1) : text), type, typeArguments);
    } catch (Exception | StackOverflowError error) {
      throw new PlatformError("Runtime.UnmarshalError", "Unable to unmarshal input", error);
    }
  }
}

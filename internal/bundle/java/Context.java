package burst;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.function.BiFunction;

/** Implements the interfaces of aws-lambda-java-core, which the package brings in any version, as proxies. */
final class Context {
  private Context() {}

  static boolean isContextType(Type type) {
    return type.getTypeName().equals("com.amazonaws.services.lambda.runtime.Context");
  }

  static Object create(Class<?> type, Client.Reply event) {
    return createProxy(type, (method, arguments) -> {
      switch (method.getName()) {
        case "getAwsRequestId":
          return event.getHeader("Lambda-Runtime-Aws-Request-Id");
        case "getInvokedFunctionArn":
          return event.getHeader("Lambda-Runtime-Invoked-Function-Arn");
        case "getXrayTraceId":
          return event.getHeader("Lambda-Runtime-Trace-Id");
        case "getRemainingTimeInMillis":
          return (int) Math.max(0, Long.parseLong(event.getHeader("Lambda-Runtime-Deadline-Ms")) - System.currentTimeMillis());
        case "getFunctionName":
          return System.getenv("AWS_LAMBDA_FUNCTION_NAME");
        case "getFunctionVersion":
          return System.getenv("AWS_LAMBDA_FUNCTION_VERSION");
        case "getLogGroupName":
          return System.getenv("AWS_LAMBDA_LOG_GROUP_NAME");
        case "getLogStreamName":
          return System.getenv("AWS_LAMBDA_LOG_STREAM_NAME");
        case "getMemoryLimitInMB":
          return Integer.parseInt(System.getenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE"));
        case "getLogger":
          return createProxy(method.getReturnType(), Logger::log);
        case "getClientContext":
          String encoded = event.getHeader("Lambda-Runtime-Client-Context");
          return encoded == null ? null : createView(method.getReturnType(), Json.parse(encoded));
        default:
          return null;
      }
    });
  }

  /** Answers the getters of ClientContext and Client from the members of a JSON object. */
  private static Object createView(Class<?> type, Object json) {
    return createProxy(type, (method, arguments) -> {
      String name = method.getName().equals("getEnvironment") ? "env" : method.getName().substring("get".length());
      for (Map.Entry<?, ?> member : ((Map<?, ?>) json).entrySet()) {
        if (member.getKey().toString().replace("_", "").equalsIgnoreCase(name) && member.getValue() != null) {
          return method.getReturnType().isInstance(member.getValue()) ? member.getValue() : createView(method.getReturnType(), member.getValue());
        }
      }
      return null;
    });
  }

  static Object createProxy(Class<?> type, BiFunction<Method, Object[], Object> implementation) {
    return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
      if (method.getDeclaringClass() != Object.class) {
        return implementation.apply(method, arguments);
      }
      return method.getName().equals("equals") ? proxy == arguments[0] : method.invoke(implementation, arguments);
    });
  }
}

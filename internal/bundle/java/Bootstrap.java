package burst;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Runs a Java handler as AWS Lambda's runtime does. The snapshot is taken in the first poll for an event. */
public final class Bootstrap {
  private Bootstrap() {}

  public static void main(String[] arguments) throws IOException {
    Client client = new Client(System.getenv("AWS_LAMBDA_RUNTIME_API"));
    Handler handler;
    try {
      ClassLoader loader = createLoader(new File(System.getenv("LAMBDA_TASK_ROOT")));
      Thread.currentThread().setContextClassLoader(loader);
      handler = new Handler(loader, System.getenv("_HANDLER"));
      Json.format(Results.toJson(Binder.fromJson(Json.parse("{\"key\":[1,\"a\"]}"), Object.class, Map.of()))); // Every copy would load these classes.
    } catch (Throwable error) {
      client.post("/init/error", reportError(error));
      Runtime.getRuntime().halt(1);
      return;
    }
    while (true) {
      Client.Reply event = client.get("/invocation/next");
      String path = "/invocation/" + event.getHeader("Lambda-Runtime-Aws-Request-Id");
      byte[] result;
      try {
        result = handler.invoke(event);
      } catch (Throwable error) {
        client.post(path + "/error", reportError(error));
        if (unwrap(error) instanceof VirtualMachineError) {
          Runtime.getRuntime().halt(1);
        }
        continue;
      }
      System.out.flush();
      client.post(path + "/response", result);
    }
  }

  /** Orders the class path as Lambda does: the package, its lib directory by name, then the layers. */
  private static ClassLoader createLoader(File taskRoot) throws IOException {
    List<URL> urls = new ArrayList<>(List.of(taskRoot.toURI().toURL()));
    for (File directory : List.of(new File(taskRoot, "lib"), new File("/opt/java/lib"))) {
      File[] jars = directory.listFiles((parent, name) -> name.endsWith(".jar"));
      if (jars != null) {
        Arrays.sort(jars);
        for (File jar : jars) {
          urls.add(jar.toURI().toURL());
        }
      }
    }
    return new URLClassLoader(urls.toArray(new URL[0]), ClassLoader.getSystemClassLoader());
  }

  private static Throwable unwrap(Throwable error) {
    return error instanceof InvocationTargetException ? error.getCause() : error;
  }

  /** Logs error and returns it as a Lambda error object. */
  private static byte[] reportError(Throwable wrapped) {
    Throwable error = unwrap(wrapped);
    error.printStackTrace();
    List<Object> stack = new ArrayList<>();
    for (StackTraceElement frame : error.getStackTrace()) {
      if (!frame.getClassName().startsWith("burst.")) {
        stack.add(frame.toString());
      }
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("errorMessage", error.getMessage() == null ? error.toString() : error.getMessage());
    fields.put("errorType", error instanceof PlatformError ? ((PlatformError) error).type : error.getClass().getName());
    fields.put("stackTrace", stack);
    return Json.format(fields);
  }

  /** An error that is reported under one of Lambda's Runtime.* types. */
  static final class PlatformError extends Exception {
    private static final long serialVersionUID = 1;
    final String type;

    PlatformError(String type, String message, Throwable cause) {
      super(cause == null ? message : message + ": " + unwrap(cause), cause);
      this.type = type;
    }
  }
}

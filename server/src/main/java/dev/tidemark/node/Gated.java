package dev.tidemark.node;

import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Connections that hold a place at a {@link Gate}. A proxy passes every call on, so none can fall
 * back on its interface's default by an oversight. No call is made for each row or change.
 */
final class Gated {
  /** The calls of a session that return only once they have been to the source and back. */
  private static final Set<String> ROUND_TRIPS = Set.of("list", "token", "mark", "snapshot");

  private interface Proof {
    boolean isIn(String call, @Nullable Object result);
  }

  private Gated() {}

  static Session session(Session session, Gate.Pass pass) {
    return proxy(Session.class, session, pass, (call, _) -> ROUND_TRIPS.contains(call));
  }

  /** An empty poll proves nothing, but a relay confirms only while commits arrive. */
  static LogTail tail(LogTail tail, Gate.Pass pass) {
    return proxy(
        LogTail.class, tail, pass, (call, result) -> confirms(call, result) && tail.isHeard());
  }

  /** A confirmation that is put off proves as much as one that is sent. */
  private static boolean confirms(String call, @Nullable Object result) {
    return call.equals("confirm")
        || (call.equals("keepCatalogReach") && Boolean.FALSE.equals(result));
  }

  private static <T> T proxy(Class<T> type, T connection, Gate.Pass pass, Proof proof) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("close")) {
            pass.close();
            return null;
          }
          try {
            Object result = method.invoke(connection, arguments);
            if (proof.isIn(method.getName(), result)) {
              pass.answered();
            }
            return result;
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}

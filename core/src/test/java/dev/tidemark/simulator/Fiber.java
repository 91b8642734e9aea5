package dev.tidemark.simulator;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Blocking code that runs only when it is resumed, on the caller's thread. It is the JDK's own
 * continuation, which virtual threads use, without their scheduler.
 */
final class Fiber {
  private static final Object SCOPE;
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle SUSPEND;

  static {
    try {
      Class<?> scope = Class.forName("jdk.internal.vm.ContinuationScope");
      Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(scope, MethodHandles.lookup());
      SCOPE = scope.getConstructor(String.class).newInstance("simulator");
      CREATE =
          lookup.findConstructor(
              continuation, MethodType.methodType(void.class, scope, Runnable.class));
      RUN = lookup.findVirtual(continuation, "run", MethodType.methodType(void.class));
      SUSPEND =
          lookup.findStatic(continuation, "yield", MethodType.methodType(boolean.class, scope));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("run with --add-opens java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private final Object continuation;

  Fiber(Runnable body) {
    try {
      continuation = CREATE.invoke(SCOPE, body);
    } catch (Throwable e) {
      throw new LinkageError("cannot create a continuation", e);
    }
  }

  /** Runs the body until it suspends or ends. The body must not throw. */
  void resume() {
    try {
      RUN.invoke(continuation);
    } catch (Throwable e) {
      throw new LinkageError("cannot resume a continuation", e);
    }
  }

  static void suspend() {
    try {
      SUSPEND.invoke(SCOPE);
    } catch (Throwable e) {
      throw new LinkageError("cannot suspend a continuation", e);
    }
  }
}

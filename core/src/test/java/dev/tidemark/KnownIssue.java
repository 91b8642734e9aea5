package dev.tidemark;

import static org.junit.jupiter.api.Assertions.fail;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Marks a test that shows a known issue or a limit. The test runs, and one of its assertions must
 * fail. If it passes, or ends in any other exception, the build fails.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownIssue.Expectation.class)
public @interface KnownIssue {
  /** What is wrong. */
  String value();

  /** Turns the test's verdict round. */
  final class Expectation implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      expectFailure(call.getExecutable().getAnnotation(KnownIssue.class).value(), test);
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      interceptTestMethod(test, call, context);
    }

    static void expectFailure(String issue, Invocation<Void> test) throws Throwable {
      try {
        test.proceed();
      } catch (AssertionError shown) {
        System.out.printf("Known issue: %s%n%s%n", issue, shown.getMessage());
        return;
      }
      fail(
          "This no longer shows, so remove its mark and its entry in the open bugs or the limits: "
              + issue);
    }
  }
}

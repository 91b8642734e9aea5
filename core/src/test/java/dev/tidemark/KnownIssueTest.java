package dev.tidemark;

import static dev.tidemark.KnownIssue.Expectation.expectFailure;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class KnownIssueTest {
  @Test
  void aFailedAssertionIsExpected() {
    assertThatCode(() -> expectFailure("a bug", () -> fail("wrong"))).doesNotThrowAnyException();
  }

  @Test
  void aPassFailsTheBuild() {
    assertThatThrownBy(() -> expectFailure("a bug", () -> null))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("a bug");
  }

  @Test
  void aBrokenRigIsNotTakenForTheBug() {
    assertThatThrownBy(() -> expectFailure("a bug", KnownIssueTest::startNothing))
        .isInstanceOf(IllegalStateException.class);
  }

  private static Void startNothing() {
    throw new IllegalStateException("no broker");
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceException;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OustedTailIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();
  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void aTailKnowsOfItsSuccessorWithoutReadingOn() {
    LogTail frozen = database.log().tail();
    assertThatCode(frozen::requireLatest).doesNotThrowAnyException();

    try (LogTail successor = database.source().tail("successor")) {
      assertThatThrownBy(frozen::requireLatest).isInstanceOf(SourceException.class);
      assertThatCode(successor::requireLatest).doesNotThrowAnyException();
    }
  }
}

package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.table.TableName;
import org.junit.jupiter.api.Test;

class FailingReadsTest {
  private static final TableName TAGS = new TableName("public", "tags");

  private final FailingReads reads = new FailingReads();

  @Test
  void aFailureIsNamedOnceItHasLasted() {
    reads.failed(TAGS, "no library", 0);
    reads.failed(TAGS, "no library", 100);
    assertThat(reads.lasting(6_000)).isEmpty();

    reads.failed(TAGS, "no library", 6_000);
    assertThat(reads.lasting(6_000)).contains("reads of public.tags keep failing: no library");
  }

  @Test
  void aFailureThatHasNotComeBackIsOver() {
    reads.failed(TAGS, "no library", 0);
    reads.failed(TAGS, "no library", 6_000);
    assertThat(reads.lasting(60_000)).isEmpty();
  }

  @Test
  void failuresThatAreFarApartDoNotLast() {
    reads.failed(TAGS, "the connection broke", 0);
    reads.failed(TAGS, "the connection broke", 60_000);
    assertThat(reads.lasting(60_000)).isEmpty();
  }
}

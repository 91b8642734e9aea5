package dev.tidemark.kafka.staging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.RunAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RunIndexCacheTest {
  private static final long GONE = 9;

  private final RunIndexCache cache = new RunIndexCache(2_500);
  private final List<Long> fetched = new ArrayList<>();

  @Test
  void fetchesOnlyWhatItHasNotKeptAndKeepsNoMoreThanItsLimit() {
    for (long offset : List.of(1L, 2L, 1L, 2L, 3L, 2L, 1L, GONE, GONE)) {
      Optional<byte[]> index = cache.get(new RunAddress(0, offset, 7), this::fetch);
      assertThat(index.map(bytes -> bytes.length - 1_000L).orElse(GONE)).isEqualTo(offset);
    }
    assertThat(fetched).containsExactly(1L, 2L, 3L, 1L, GONE, GONE);
  }

  private Optional<byte[]> fetch(RunAddress address) {
    fetched.add(address.offset());
    return Optional.of(new byte[1_000 + (int) address.offset()])
        .filter(_ -> address.offset() != GONE);
  }
}

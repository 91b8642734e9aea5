package dev.tidemark.follow.journal;

import static dev.tidemark.follow.journal.BatchParts.PART_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchPartsTest {
  private record Part(@Nullable Slice key, Slice value) {}

  private static final Part SMALL = new Part(null, Slice.utf8("small"));

  private final Slice first = noise(1);
  private final Slice second = noise(2);
  private final List<Part> a = cut(1, first);
  private final List<Part> b = cut(2, second);

  @Test
  void aBatchSpansTheOffsetsOfItsParts() {
    assertThat(join(SMALL, a.get(0), a.get(1), a.get(2)))
        .containsExactly(new Journaled(0, SMALL.value()), new Journaled(1, 4, null, first));
  }

  @Test
  void whatADeadRelayOrATrimHasLeftIsPassedOver() {
    assertThat(join(b.get(2), a.get(0), a.get(1), b.get(0), b.get(1), b.get(2), a.get(2)))
        .containsExactly(new Journaled(3, 6, null, second));
  }

  @Test
  void theBatchesOfTwoRelaysAreNotMixed() {
    assertThat(join(a.get(0), b.get(0), a.get(1), b.get(2))).isEmpty();
  }

  /** A successor that begins after the small batch must find what its predecessor found. */
  @Test
  void noBatchSpansAnother() {
    assertThat(join(a.get(0), SMALL, a.get(1), a.get(2)))
        .containsExactly(new Journaled(1, SMALL.value()));
  }

  @Test
  void aLargeBatchNeedsNoTurnAtTheHeapUntilItIsWhole(@TempDir Path spills) {
    byte[] large = new byte[PART_BYTES];
    while (!LargeRowLock.isLarge(large.length)) {
      large = new byte[large.length * 3 / 2];
    }
    new Random(3).nextBytes(large);
    List<Journaled> whole = new ArrayList<>();
    try (BatchParts parts = new BatchParts(spills)) {
      BatchParts.cut(
          3,
          large,
          (key, value) -> {
            boolean tookTurn =
                LargeRowLock.step(() -> {
                  parts.join(new Journaled(0, key, value)).ifPresent(whole::add);
                  return LargeRowLock.isHeld();
                });
            assertThat(tookTurn).isEqualTo(!whole.isEmpty());
          });
    }
    assertThat(whole).map(Journaled::batch).containsExactly(Slice.of(large));
  }

  @Test
  void aKeyHasTheSavedBytes() {
    assertThat(a.get(2).key())
        .extracting(key -> HexFormat.of().formatHex(key.toArray()))
        .isEqualTo("010187805002616539fb");
  }

  private static List<Journaled> join(Part... records) {
    BatchParts parts = new BatchParts();
    List<Journaled> batches = new ArrayList<>();
    for (int offset = 0; offset < records.length; offset++) {
      parts
          .join(new Journaled(offset, records[offset].key(), records[offset].value()))
          .ifPresent(batches::add);
    }
    return batches;
  }

  private static List<Part> cut(long id, Slice batch) {
    List<Part> parts = new ArrayList<>();
    BatchParts.cut(id, batch.toArray(), (key, value) -> parts.add(new Part(key, value)));
    return parts;
  }

  private static Slice noise(int seed) {
    byte[] bytes = new byte[2 * PART_BYTES + 7];
    new Random(seed).nextBytes(bytes);
    return Slice.of(bytes);
  }
}

package dev.tidemark.kafka.readback;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class SeqSearchTest {
  private static final long END = 1_000_000_000;

  @Test
  void aTopicWithFewMarkersTakesTwoProbes() {
    assertThat(mostProbes(offset -> 1 + offset - offset / 20_000)).isLessThanOrEqualTo(2);
  }

  @Test
  void recordsOfManyRowsTakeAFew() {
    assertThat(mostProbes(offset -> 1500 * (offset + 1))).isLessThanOrEqualTo(6);
  }

  @Test
  void aJumpInSeqTakesNoMoreThanTwiceTheProbesOfHalving() {
    assertThat(mostProbes(offset -> offset < END / 3 ? 1 + offset / 2 : offset + (1L << 40)))
        .isLessThanOrEqualTo(2 * 30 + 3);
  }

  @Test
  void aLaneWithNoRecordNearAnyProbeIsReadFromTheStart() {
    assertThat(SeqSearch.offsetBefore(1_000_000, END, _ -> SeqSearch.NONE)).isZero();
  }

  private static int mostProbes(LongUnaryOperator seqAt) {
    Random random = new Random(1);
    int most = 0;
    for (int count = 0; count < 1000; count++) {
      long place = random.nextLong(10, END);
      long wanted = seqAt.applyAsLong(place);
      int[] probes = {0};
      long found =
          SeqSearch.offsetBefore(
              wanted,
              END,
              offset -> {
                probes[0]++;
                return seqAt.applyAsLong(offset);
              });
      assertThat(seqAt.applyAsLong(found)).isLessThan(wanted);
      assertThat(found).isGreaterThan(place - 5000);
      most = Math.max(most, probes[0]);
    }
    return most;
  }
}

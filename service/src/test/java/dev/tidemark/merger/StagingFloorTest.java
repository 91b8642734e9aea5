package dev.tidemark.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.staging.Staged;
import org.junit.jupiter.api.Test;

class StagingFloorTest {
  private final StagingFloor floor = new StagingFloor();

  @Test
  void itRisesOnceTheWindowsThatWereOpenAtAChunkHaveClosed() {
    floor.saw(new Staged(7, 1), 100);
    assertThat(floor.floor(90)).isZero();
    assertThat(floor.floor(101)).isEqualTo(8);
    floor.saw(Staged.NOTHING, 110);
    assertThat(floor.floor(Long.MAX_VALUE)).isEqualTo(8);
  }

  @Test
  void itStartsAnewWithTheTopic() {
    floor.saw(new Staged(7, 1), 100);
    assertThat(floor.floor(Long.MAX_VALUE)).isEqualTo(8);
    floor.saw(new Staged(0, 1), 200);
    assertThat(floor.floor(190)).isZero();
    assertThat(floor.floor(Long.MAX_VALUE)).isEqualTo(1);
  }
}

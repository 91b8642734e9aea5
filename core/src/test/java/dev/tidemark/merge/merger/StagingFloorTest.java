package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.mark.Staged;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StagingFloorTest {
  private final StagingFloor floor = new StagingFloor();

  @Test
  void theFloorRisesOnceTheWindowsThatWereOpenAtAChunkHaveClosed() {
    floor.saw(new Staged(7, 1), 100);
    assertThat(floor.floor(90).get(Staged.OWN_PARTITION)).isZero();
    assertThat(floor.floor(101).get(Staged.OWN_PARTITION)).isEqualTo(8);
    floor.saw(Staged.NOTHING, 110);
    assertThat(floor.floor(Long.MAX_VALUE).get(Staged.OWN_PARTITION)).isEqualTo(8);
  }

  @Test
  void theFloorStartsAnewWithTheTopic() {
    floor.saw(new Staged(7, 1), 100);
    assertThat(floor.floor(Long.MAX_VALUE).get(Staged.OWN_PARTITION)).isEqualTo(8);
    floor.saw(new Staged(0, 1), 200);
    assertThat(floor.floor(190).get(Staged.OWN_PARTITION)).isZero();
    assertThat(floor.floor(Long.MAX_VALUE).get(Staged.OWN_PARTITION)).isEqualTo(1);
  }

  @Test
  void eachPartitionOfCopiesHasItsOwn() {
    floor.saw(new Staged(-1, 1, List.of(new Staged.Copy(3, 7), new Staged.Copy(4, 20))), 100);
    floor.saw(new Staged(-1, 2, List.of(new Staged.Copy(4, 21), new Staged.Copy(5, 0))), 110);
    assertThat(floor.floor(105)).isEqualTo(Map.of(3, 8L, 4, 21L, 5, 0L));
    floor.saw(new Staged(-1, 3, List.of(new Staged.Copy(3, 2), new Staged.Copy(5, 1))), 120);
    assertThat(floor.floor(115)).isEqualTo(Map.of(3, 0L, 4, 22L, 5, 1L));
  }
}

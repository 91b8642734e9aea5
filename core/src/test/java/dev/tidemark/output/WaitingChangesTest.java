package dev.tidemark.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.SpillFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaitingChangesTest {
  private final Random random = new Random(1);

  @Test
  void changesComeBackWholeAndInOrderFromAFileThatLanesShare(@TempDir Path directory) {
    List<WaitingChanges> lanes = List.of(new WaitingChanges(), new WaitingChanges());
    List<List<Change>> added = List.of(new ArrayList<>(), new ArrayList<>());
    try (SpillFile file = new SpillFile(directory)) {
      for (int step = 0; step < 2000; step++) {
        int lane = random.nextInt(2);
        WaitingChanges waiting = lanes.get(lane);
        int draw = random.nextInt(20);
        if (draw == 0) {
          assertThat(waiting.take()).isEqualTo(added.get(lane));
          added.get(lane).clear();
        } else if (draw < 6) {
          waiting.spill(file);
          assertThat(waiting.heldBytes()).isZero();
        } else {
          added.get(lane).add(change());
          waiting.add(added.get(lane).getLast());
        }
        assertThat(waiting.isEmpty()).isEqualTo(added.get(lane).isEmpty());
      }
    }
  }

  private Change change() {
    Change.Origin origin = random.nextBoolean() ? null : Change.Origin.BOUNDARY;
    long[] numbers = random.longs(5).toArray();
    return new Change(numbers[0], numbers[1], image(), image(), numbers[2], numbers[3], origin)
        .withOtherHalf(image())
        .numbered(numbers[4]);
  }

  private Slice image() {
    byte[] bytes = new byte[random.nextInt(10) == 0 ? 50_000 : random.nextInt(20)];
    random.nextBytes(bytes);
    return random.nextInt(3) == 0 ? null : Slice.of(bytes);
  }
}

package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Token;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DoubtfulCommitsTest {
  @TempDir private Path directory;

  @Test
  void theDoubtfulCommitsOfAnOutageTakeLittleRoomAndStayWhileAnyIsUnseen() {
    DoubtfulCommits doubtful = new DoubtfulCommits(new SpillManager(512 << 10, directory));
    commit(doubtful, 1_000_000);
    assertThat(doubtful.spans()).isLessThan(2000);

    doubtful.logged(new Token(500_000, List.of()));
    assertThat(doubtful.fromPos()).isLessThanOrEqualTo(500_000);
    doubtful.logged(new Token(1_000_001, List.of(700_000L)));
    assertThat(doubtful.fromPos()).isLessThanOrEqualTo(700_000);
    doubtful.logged(new Token(1_000_001, List.of()));
    assertThat(doubtful.spans()).isZero();
  }

  @Test
  void theDoubtfulCommitsBetweenTwoHeartbeatsAreToldApart() {
    DoubtfulCommits doubtful = new DoubtfulCommits(new SpillManager(64 << 20, directory));
    commit(doubtful, 100_000);
    doubtful.logged(new Token(100_001, List.of(70_000L)));
    assertThat(doubtful.fromPos()).isEqualTo(70_000);
  }

  @Test
  void aShardsLanesShareTheRoomForDoubtfulCommitsAndGiveItBack() {
    SpillManager spills = new SpillManager(512 << 10, directory);
    List<DoubtfulCommits> lanes =
        Stream.generate(() -> new DoubtfulCommits(spills)).limit(500).toList();
    lanes.forEach(lane -> commit(lane, 1000));
    assertThat(lanes.stream().mapToInt(DoubtfulCommits::spans).sum()).isLessThan(2000);

    lanes.getFirst().close();
    lanes.forEach(lane -> lane.logged(new Token(1001, List.of())));
    commit(lanes.getLast(), 1000);
    assertThat(lanes.getLast().spans()).isEqualTo(1000);
  }

  private static void commit(DoubtfulCommits doubtful, int count) {
    for (long pos = 1; pos <= count; pos++) {
      doubtful.add(new Entry.Begin(pos, pos, pos));
    }
  }
}

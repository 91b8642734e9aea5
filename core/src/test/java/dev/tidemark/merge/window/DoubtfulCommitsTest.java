package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Token;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoubtfulCommitsTest {
  private final DoubtfulCommits doubtful = new DoubtfulCommits();

  @Test
  void theDoubtfulCommitsOfAnOutageTakeLittleRoomAndStayWhileAnyIsUnseen() {
    commit(1_000_000, 1000);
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
    commit(100_000, 10);
    doubtful.logged(new Token(100_001, List.of(70_000L)));
    assertThat(doubtful.fromPos()).isEqualTo(70_000);
  }

  private void commit(int count, long apartMicros) {
    for (long pos = 1; pos <= count; pos++) {
      doubtful.add(new Entry.Begin(pos, pos, pos * apartMicros));
    }
  }
}

package dev.tidemark.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.merge.merger.LeftRows;
import dev.tidemark.merge.merger.Verdict;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Relayed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeftoversTest {
  private static final Capture KEPT =
      Samples.capture(Samples.placement("p", "t", 0), Format.DEBEZIUM).keepingOnDrop();
  private static final long ID = KEPT.shape().relation();

  @ParameterizedTest
  @CsvSource({
    "true, 0, t, OPEN",
    "true, 0, other, OPEN",
    "true, 1, t,",
    "false, 0, t, OPEN",
    "false, 1, t, VANISHED",
    "false, 0, other, VANISHED",
    "false, 1, other,"
  })
  void aTableThatWasLeftOutIsKnownAsFarAsTheEvidenceGoes(
      boolean hasItsSource, long offset, String name, Verdict verdict) {
    Map<Long, TableName> listed = Map.of(ID + offset, new TableName(KEPT.name().schema(), name));
    List<LeftRows> left = find(hasItsSource, listed, TableState.RETIRED);

    assertThat(left)
        .hasSize(verdict == null ? 0 : 1)
        .allMatch(rows -> rows.verdict() == verdict && rows.relation() == ID + offset);
  }

  @Test
  void oneThatHasBeenBackOwesNothing() {
    assertThat(find(true, Map.of(ID, KEPT.name()), TableState.RETIRED, TableState.PENDING))
        .isEmpty();
  }

  private static List<LeftRows> find(
      boolean hasItsSource, Map<Long, TableName> listed, TableState... states) {
    List<ShardProgress> endings =
        Stream.of(states)
            .map(state ->
                ShardProgress.ending(
                    0, 1, 100, 0, Samples.live(KEPT, 5).cutOff(100, state, "", false)))
            .toList();
    return new Leftovers(new Doubts(hasItsSource, listed, Relayed.NOTHING, Set.of()), 1, Map.of())
        .among(endings, List.of());
  }
}

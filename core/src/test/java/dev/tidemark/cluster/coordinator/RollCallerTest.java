package dev.tidemark.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.progress.RollCall;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A report trails the log, so it speaks only for the relation that it names. */
class RollCallerTest {
  private static final Placement PLACEMENT = Samples.placement("p", "t", 0);
  private static final Listing TABLE = new Listing(PLACEMENT.table(), 7, 0, 0, 0);

  @Test
  void aFailureDoesNotAccountForATableThatMayHaveTakenTheNameSince() {
    assertThat(RollCaller.accountsFor(failed(7), TABLE)).isTrue();
    assertThat(RollCaller.accountsFor(failed(6), TABLE)).isFalse();
    assertThat(RollCaller.accountsFor(failed(0), TABLE)).isFalse();
    assertThat(RollCaller.accountsFor(failed(PLACEMENT, 0, 6), TABLE)).isFalse();
  }

  /** A full list makes a consumer doubt every dropped table that it names. */
  @Test
  void failedTablesLeaveRoomInTheRollCall() {
    List<LaneProgress> lanes =
        IntStream.range(0, RollCall.MOST_NAMES)
            .mapToObj(index -> failed(Samples.placement("p", "t" + index, 0), 0, 7 + index))
            .toList();
    List<Listing> tables =
        IntStream.range(0, lanes.size())
            .mapToObj(
                index -> new Listing(lanes.get(index).placement().table(), 7 + index, 0, 0, 0))
            .toList();
    ShardProgress report = Fixtures.report(0, 1, 100, 0, 0, true, lanes);
    LatestProgress progress = new LatestProgress();
    progress.add(report);
    RollCaller caller = new RollCaller(_ -> true, progress, 1);

    assertThat(caller.call(answering(Session.class, tables), 0)).isEmpty();
  }

  private static <T> T answering(Class<T> type, Object answer) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> answer));
  }

  private static LaneProgress failed(long relation) {
    return failed(PLACEMENT, relation, 0);
  }

  private static LaneProgress failed(Placement placement, long relation, long refusedRelation) {
    return Fixtures.lane(
        placement,
        0,
        TableState.FAILED,
        relation,
        0,
        null,
        5,
        0,
        0,
        1,
        Digest.EMPTY,
        null,
        0,
        0,
        0,
        false,
        false,
        "refused",
        true,
        null,
        null,
        "",
        0,
        refusedRelation,
        0,
        0);
  }
}

package dev.tidemark.follow.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which shards hear that a relation has taken a name. */
class RouterTest implements JournalWriter {
  private static final long RELATION = 7;
  private static final Placement FORMER = Samples.placement("p", "former", 0);
  private static final Placement TAKEN = Samples.placement("p", "taken", 0, 2);

  private final List<Integer> told = new ArrayList<>();

  @TempDir Path spills;

  @Test
  void theLanesOfThatNameHearItOnceEach() {
    alter(usable(TAKEN.table()));

    assertThat(told).containsExactly(0, 2);
  }

  @Test
  void theLanesOfANameHearOnceEachThatARefusedTableHasTakenIt() {
    alter(new Description.Refused(TAKEN.table(), "no identity"));

    assertThat(told).containsExactly(0, 2);
  }

  @Test
  void aNameWithNoLanesConcernsNoOtherShard() {
    alter(usable(new TableName("public", "new")));

    assertThat(told).containsExactly(0);
  }

  @Test
  void allHearItIfTheNameHasMoved() {
    Capture moved = Samples.capture(TAKEN.withVersion(1, 0), Format.JSON);
    log(router ->
        router.mark(Slice.of(new Mark.Created(moved, false, false, false, null).encode())));

    assertThat(told).containsExactly(0, 1, 2);
  }

  @Test
  void theSourceIsAskedForABoundedNumberOfPagesHoweverManyShardsAreFillingBatches() {
    Batch.Lineage lineage = Fixtures.lineage(1, 2, 3, 4, 5);
    List<Integer> asked = new ArrayList<>();
    try (Outbox outbox = new Outbox(this, spills)) {
      Batcher batcher =
          new Batcher(
              outbox,
              List.of(lineage, lineage, lineage),
              0,
              1 << 20,
              addresses -> {
                asked.add(addresses.size());
                return Collections.nCopies(addresses.size(), Pages.UNKNOWN);
              },
              () -> {});
      batcher.begin(new Entry.Begin(10, 5, 0));
      for (int number = 1; number <= 90_000; number++) {
        BatchBuilder builder = batcher.builder(number % 3, number);
        builder.leaveRoomForPages(number);
        builder.row(number, RELATION, 1, null, Samples.image("1"));
      }
      batcher.commit();
    }

    assertThat(asked).allMatch(addresses -> addresses < 20_000);
    assertThat(asked.stream().mapToInt(Integer::intValue).sum()).isEqualTo(90_000);
  }

  private static Description usable(TableName name) {
    return new Description.Usable(new Shape(name, RELATION, 1, List.of(), List.of(), List.of()));
  }

  private void alter(Description now) {
    log(router -> router.altered(RELATION, now, false));
  }

  private void log(Consumer<Router> entry) {
    Batch.Lineage lineage = Fixtures.lineage(1, 2, 3, 4, 5);
    try (Outbox outbox = new Outbox(this, spills)) {
      Batcher batcher =
          new Batcher(
              outbox, List.of(lineage, lineage, lineage), 0, 1 << 20, _ -> List.of(), () -> {});
      List<Route> routes = List.of(new Route(RELATION, FORMER), new Route(RELATION + 1, TAKEN));
      Router router =
          new Router(
              batcher,
              _ -> true,
              shards(),
              routes,
              new Deals(
                  new LatestProgress(),
                  _ -> true,
                  new JournaledStarts(_ -> Stream.empty(), 1, 0),
                  1,
                  0));
      router.begin(10, 5, 0);
      entry.accept(router);
      router.commit();
      batcher.flush(true);
    }
  }

  @Override
  public int shards() {
    return 3;
  }

  @Override
  public Stream<Slice> newestFirst(int shard) {
    return Stream.empty();
  }

  @Override
  public void append(int shard, byte[] batch) {
    for (Entry entry : BatchParser.parse(Slice.of(batch)).entries()) {
      if (entry instanceof Entry.Altered || entry instanceof Entry.Marked) {
        told.add(shard);
      }
    }
  }

  @Override
  public boolean hasBacklog() {
    return false;
  }

  @Override
  public void awaitDurable() {}

  @Override
  public long durable() {
    return 0;
  }

  @Override
  public void close() {}
}

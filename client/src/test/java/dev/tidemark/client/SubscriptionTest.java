package dev.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Seeded runs with uneven shards, resends, trimmed progress, truncates, restores and restarts. Each
 * cut that calls a table exact is compared with the source at its position.
 */
class SubscriptionTest {
  private static final int SEEDS = 400;

  @Test
  void everyCutEqualsTheSource() {
    long exactTables = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      exactTables += new Run(seed, false).play(false).exactTables;
    }
    assertThat(exactTables).isGreaterThan(10L * SEEDS);
  }

  @Test
  void everyEventComesOnce() {
    for (int seed = 0; seed < SEEDS; seed++) {
      new Run(seed, true).play(false);
    }
  }

  @Test
  void bothHoldForRecordsThatNameNoEpoch() {
    for (int seed = 0; seed < SEEDS; seed++) {
      for (boolean wantsEvents : List.of(false, true)) {
        Run run = new Run(seed, wantsEvents);
        run.pipeline.namesEpochs = false;
        run.play(false);
      }
    }
  }

  @Test
  void deletedRecordsGiveAnErrorOrNoHarm() {
    int refused = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      try {
        new Run(seed, seed % 4 == 0).play(true);
      } catch (MissingRecordsException e) {
        assertThat(e).hasMessageContaining(e.table());
        refused++;
      }
    }
    assertThat(refused).isBetween(SEEDS / 2, 7 * SEEDS / 2);
  }

  @Test
  void topicsThatAreMadeAgainGiveAnErrorOrNoHarm() {
    int refused = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      Run run = new Run(seed, false);
      run.deletion = run.pipeline::recreateTopics;
      try {
        run.play(true);
      } catch (MissingRecordsException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(SEEDS);
  }

  @Test
  void readingAheadKeepsCutsExactAndEventsOnceThroughDeletions() {
    int refused = 0;
    for (int seed = 0; seed < 4 * SEEDS; seed++) {
      Run run = new Run(seed, seed % 4 == 0);
      run.readsAhead = true;
      run.deletion = seed % 4 == 1 ? run.pipeline::recreateTopics : run.deletion;
      boolean deleting = seed >= SEEDS;
      try {
        run.play(deleting);
      } catch (MissingRecordsException e) {
        assertThat(deleting).as("seed %d", seed).isTrue();
        refused++;
      }
    }
    assertThat(refused).isBetween(SEEDS / 2, 5 * SEEDS / 2);
  }

  @Test
  void emptiedTopicsGiveAnErrorThoughNothingFollows() {
    FakePipeline pipeline = new Run(1, false).play(false).pipeline;
    pipeline.deleteAllRecords();
    Subscription late = Subscription.to("p", Map.of()).open(pipeline.topics.connect());
    assertThatThrownBy(() -> late.poll(Duration.ofSeconds(10)))
        .isInstanceOf(MissingRecordsException.class);
  }

  /** The lane's report lies beyond the cut, so it does not say which of its records are due. */
  @Test
  void aTopicThatWasMadeAgainGivesNoCut() {
    for (int seed = 0; seed < 20; seed++) {
      Run run = new Run(seed, false).play(false);
      FakePipeline pipeline = run.pipeline;
      pipeline.insert("s.busy", 1);
      pipeline.merge(1, 1, true);
      pipeline.merge(2, 1, true);
      pipeline.insert("s.busy", 2);
      pipeline.merge(0, 2, true);
      pipeline.recreateTopics();
      if (seed % 2 == 0) {
        pipeline.insert("s.busy", 3);
        pipeline.merge(0, 1, true);
      }
      Cut before = run.cut;
      run.drain();
      assertThat(run.cut).isEqualTo(before);

      pipeline.mergeAll();
      assertThatThrownBy(run::drain).isInstanceOf(MissingRecordsException.class);
      assertThat(run.cut).isEqualTo(before);
    }
  }

  @Test
  void aCutIsExactThoughATablesNextRecordIsFarBehindAnothers() {
    for (int seed = 0; seed < 20; seed++) {
      Run run = new Run(seed, false).play(false);
      run.pipeline.idle();
      run.pipeline.merge(1, 1, true);
      run.pipeline.merge(2, 1, true);
      for (int row = 0; row < 100; row++) {
        run.pipeline.insert("s.busy", row);
      }
      run.pipeline.insert("s.idle", 1);
      run.pipeline.merge(0, 102, true);
      Cut before = run.cut;
      while (run.cut.equals(before)) {
        run.poll();
      }
      assertThat(run.cut.isExact()).isTrue();
    }
  }

  @Test
  void eventsFromNowGoOnFromABookmarkThatKnewNoTable() {
    FakePipeline pipeline = new FakePipeline(new Random(1));
    pipeline.reportsLanes = false;
    pipeline.idle();
    pipeline.mergeAll();
    SubscriptionBuilder wanted = Subscription.to("p", Map.of()).eventsFromNow();
    Subscription first = wanted.open(pipeline.topics.connect());
    assertThat(first.poll(Duration.ofSeconds(10)).cut().orElseThrow().tables()).isEmpty();

    pipeline.reportsLanes = true;
    pipeline.insert("s.busy", 7);
    pipeline.mergeAll();
    pipeline.mergeAll();
    Subscription second = wanted.resumeFrom(first.bookmark()).open(pipeline.topics.connect());
    List<Change> changes = new ArrayList<>();
    for (int poll = 0; poll < 100; poll++) {
      changes.addAll(second.poll(Duration.ZERO).changes());
    }
    assertThat(changes).extracting(Change::after).containsExactly(Map.of("n", 7L));
  }

  @Test
  void aTableCanBeAddedToABookmarkAndAnUnknownOneIsAbsent() {
    for (int seed = 0; seed < 20; seed++) {
      Run run = new Run(seed, false);
      run.select(List.of("s.busy"));
      assertThat(run.play(false).cut.tables()).containsOnlyKeys("s.busy");
      run.select(List.of("s.busy", "s.wide", "s.typo"));
      Cut cut = run.play(false).cut;
      assertThat(cut.tables().get("s.typo").state()).isEqualTo(TablePosition.State.ABSENT);
      assertThat(cut.isExact()).isFalse();
    }
  }

  @Test
  void aBookmarkServesOnlyItsOwnPipelineAndMode() {
    Run run = new Run(1, false).play(false);
    SubscriptionBuilder resuming =
        Subscription.to("p", Map.of()).resumeFrom(run.subscription.bookmark());
    FakeTopics topics = run.pipeline.topics;
    assertThatThrownBy(() -> resuming.events().open(topics.connect()))
        .hasMessageContaining("between rows and events");
    topics.id = "second";
    assertThatThrownBy(() -> resuming.open(topics.connect()))
        .hasMessageContaining("another pipeline");
  }

  private static final class Run {
    final FakePipeline pipeline;
    Subscription subscription;
    Cut cut;
    long exactTables;
    Runnable deletion;
    boolean readsAhead;

    private final int seed;
    private final Random random;
    private final boolean wantsEvents;
    private final Map<LaneId, List<Long>> rows = new HashMap<>();
    private final List<String> events = new ArrayList<>();
    private List<String> tables = List.of();
    private long pos;

    Run(int seed, boolean wantsEvents) {
      this.seed = seed;
      this.wantsEvents = wantsEvents;
      random = new Random(seed);
      pipeline = new FakePipeline(random);
      deletion = pipeline::deleteOldRecords;
    }

    void select(List<String> names) {
      tables = names;
      pos = 0;
      reopen();
    }

    Run play(boolean deleting) {
      int lateness = random.nextInt(200);
      for (int step = 0; step < 600; step++) {
        int draw = random.nextInt(600);
        if (draw < 150) {
          pipeline.write();
        } else if (draw < 300) {
          pipeline.merge(
              random.nextInt(FakePipeline.SHARDS), random.nextInt(9), random.nextInt(4) == 0);
        } else if (draw == 300) {
          pipeline.restore();
        } else if (draw < 305 && deleting) {
          deletion.run();
        } else if (step > lateness && (subscription == null || draw < 315)) {
          reopen();
        } else if (step > lateness) {
          poll();
        }
      }
      settle();
      return this;
    }

    private void settle() {
      for (int step = 0; step < 2 || !isSettled(); step++) {
        assertThat(step).as("polls until seed %d settles", seed).isLessThan(1_000);
        if (step < 2) {
          pipeline.write();
          pipeline.mergeAll();
        }
        poll();
      }
      if (wantsEvents) {
        assertThat(events.stream().sorted().toList())
            .as("seed %d", seed)
            .isEqualTo(pipeline.events.stream().sorted().toList());
      }
    }

    private boolean isSettled() {
      return cut != null
          && new SourcePosition(cut.epoch(), cut.pos()).equals(pipeline.place())
          && cut.tables().values().stream()
              .allMatch(table ->
                  wantsEvents || table.exact() || table.state() == TablePosition.State.ABSENT);
    }

    private void reopen() {
      SubscriptionBuilder wanted = Subscription.to("p", Map.of()).tables(tables);
      if (subscription != null) {
        wanted.resumeFrom(Bookmark.fromBytes(subscription.bookmark().toBytes()));
      }
      Topics topics = pipeline.topics.connect();
      subscription =
          (wantsEvents ? wanted.events() : wanted)
              .open(readsAhead ? new ReadAhead(topics, Runnable::run, 1) : topics);
    }

    private void drain() {
      for (int poll = 0; poll < 1_000; poll++) {
        poll();
      }
    }

    private void poll() {
      Batch batch = subscription.poll(Duration.ZERO);
      batch.changes().forEach(this::apply);
      batch.cut().ifPresent(this::check);
    }

    private void apply(Change change) {
      if (pipeline.place().epoch() == 0) {
        assertThat(change.pos()).as("seed %d", seed).isGreaterThanOrEqualTo(pos);
        pos = change.pos();
      }
      List<Long> lane =
          rows.computeIfAbsent(new LaneId(change.table(), change.lane()), _ -> new ArrayList<>());
      if (change.op() == Change.Op.TRUNCATE) {
        lane.clear();
        return;
      }
      Long value = (Long) Objects.requireNonNullElse(change.before(), change.after()).get("n");
      events.add(change.table() + " " + change.op().name().toLowerCase(Locale.ROOT) + " " + value);
      assertThat(change.op() == Change.Op.INSERT ? lane.add(value) : lane.remove(value))
          .as("seed %d", seed)
          .isTrue();
    }

    private void check(Cut next) {
      cut = next;
      Map<String, List<Long>> source =
          pipeline.history.get(new SourcePosition(cut.epoch(), cut.pos()));
      cut.tables()
          .forEach((table, position) -> {
            if (position.exact()) {
              exactTables++;
              assertThat(rowsOf(table))
                  .as("%s at seed %d", table, seed)
                  .isEqualTo(source.get(table));
            }
          });
    }

    private List<Long> rowsOf(String table) {
      return rows.entrySet().stream()
          .filter(lane -> lane.getKey().table().equals(table))
          .flatMap(lane -> lane.getValue().stream())
          .sorted()
          .toList();
    }
  }
}

package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Script.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A parked lane has records that no report counts, and later ones that lie out of log order. */
class ParkedLaneTest {
  private final Script script = new Script();

  @Test
  void rowsGoOnPastAnUncountedRecordAndComeBackForIt() {
    script.shared = true;
    Table parked = script.table("s.parked");
    Table other = script.table("s.other");
    script.open(wanted());
    for (long value = 1; value <= 3; value++) {
      parked.park();
      parked.insert(-value);
      script.report();
      other.insert(value);
      script.report();
      script.drain();
      assertThat(script.values()).endsWith(value);
      assertThat(script.subscription.heldUpBy()).containsOnlyKeys("s.parked");
      assertThat(script.cuts).allMatch(cut -> cut.pos() < script.changes.getLast().pos());

      if (value != 2) {
        script.resume(wanted());
      }
      parked.unpark();
      script.report();
      script.drain();
      assertThat(script.cuts.getLast().isExact()).isTrue();
    }
    assertThat(script.values()).containsExactly(1L, -1L, 2L, -2L, 3L, -3L);
  }

  @Test
  void noRowFollowsACutThatLiesBeyondIt() {
    Table parked = script.table("s.parked");
    parked.park();
    parked.insert(1);
    script.report();
    script.open(wanted());
    script.drain();
    List<Cut> before = List.copyOf(script.cuts);
    parked.unpark();
    script.report();
    script.drain();

    assertThat(before).allMatch(cut -> cut.pos() < script.changes.getFirst().pos());
  }

  @Test
  void eventsWaitForTheParkedOnes() {
    Table parked = script.table("s.parked");
    Table other = script.table("s.other");
    script.report();
    script.open(wanted().events());
    script.drain();
    parked.park();
    script.report();
    parked.early(2);
    script.report();
    other.early(3);
    script.report();
    script.drain();
    assertThat(script.cuts).extracting(Cut::pos).containsExactly(10L);
    assertThat(script.subscription.heldUpBy()).containsEntry("s.parked", "too large");

    script.resume(wanted().events());
    script.at(11, () -> parked.insert(1));
    parked.unpark();
    script.report();
    script.drain();
    assertThat(script.values()).containsExactly(1L, 2L, 3L);
    assertThat(script.position("s.parked").gapPos()).isEmpty();
    assertThat(script.subscription.heldUpBy()).isEmpty();
  }

  @Test
  void eventsOfOtherTablesAloneDoNot() {
    Table parked = script.table("s.parked");
    parked.park();
    parked.early(1);
    script.table("s.other").early(2);
    script.report();
    script.open(wanted().events().tables(List.of("s.other")));
    script.drain();
    assertThat(script.values()).containsExactly(2L);
  }

  /** With the padding, they lie further behind than the client can hold. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void eventsThatLieBehindLaterOnesComeInLogOrder(int padding) {
    for (int seed = 0; seed < (padding == 0 ? 200 : 4); seed++) {
      Random random = new Random(seed);
      Script run = new Script();
      writeWithABacklog(run, random, " ".repeat(padding));
      run.open(wanted().events());
      for (int poll = 0; poll < 20_000 && run.cuts.isEmpty(); poll++) {
        Batch batch = run.subscription.poll(Duration.ZERO);
        run.changes.addAll(batch.changes());
        batch.cut().ifPresent(run.cuts::add);
        if (!batch.changes().isEmpty() && random.nextInt(20) == 0) {
          run.resume(wanted().events());
        }
      }
      assertThat(run.cuts).as("seed %d", seed).hasSize(1);
      assertThat(run.values())
          .as("seed %d", seed)
          .isEqualTo(LongStream.rangeClosed(1, 160).boxed().toList());
    }
  }

  private static void writeWithABacklog(Script run, Random random, String padding) {
    run.shared = true;
    List<Table> lanes =
        List.of(run.lane("s.parked", 0, 2), run.lane("s.parked", 1, 2), run.table("s.other"));
    lanes.forEach(lane -> lane.padding = padding);
    Deque<Runnable> backlog = new ArrayDeque<>();
    for (int commit = 0; commit < 80; commit++, run.pos++) {
      boolean parks = random.nextInt(3) == 0;
      for (long number : List.of(1L, 2L)) {
        Table lane = lanes.get(parks ? random.nextInt(2) : 2);
        long value = 2L * commit + number;
        long pos = run.pos;
        Runnable write =
            () -> {
              run.number = number;
              run.at(pos, () -> lane.insert(value));
            };
        if (parks) {
          backlog.add(write);
        } else {
          write.run();
        }
        while (commit > 50 && !backlog.isEmpty() && random.nextBoolean()) {
          backlog.remove().run();
        }
      }
    }
    backlog.forEach(Runnable::run);
    run.report();
  }
}

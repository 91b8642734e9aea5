package dev.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table's changes come in the source's order, whatever lanes they are in. */
class OrderTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lanesAreMergedWithinATransaction(boolean shared, boolean events) {
    for (int seed = 0; seed < 30; seed++) {
      play(new Random(seed), shared, events, 20, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lanesAreMergedWithinATransactionThatTheBufferCannotHold(boolean events) {
    play(new Random(1), true, events, 1_200, 100_000);
  }

  /** As in the pipeline, a lane's record is written at its next one, or at the commit. */
  private static void play(
      Random random, boolean shared, boolean events, int rows, int paddingBytes) {
    Script script = new Script();
    script.shared = shared;
    List<Script.Table> lanes = new ArrayList<>(List.of(script.table("s.narrow")));
    for (int lane = 0; lane < 6; lane++) {
      lanes.add(script.lane("s.wide" + lane % 2, lane / 2, 3));
    }
    lanes.forEach(lane -> lane.padding = " ".repeat(paddingBytes));
    script.report();
    SubscriptionBuilder wanted = events ? Script.wanted().events() : Script.wanted();
    script.open(wanted);
    script.drain();

    Map<String, List<Object>> written = new TreeMap<>();
    for (long value = 1; value <= 1_200; value++) {
      // Most lanes fall silent early in the transaction.
      Script.Table lane = lanes.get(random.nextInt(value % rows < 50 ? lanes.size() : 4));
      written.computeIfAbsent(lane.name, _ -> new ArrayList<>()).add(value);
      script.number++;
      if (events && random.nextBoolean()) {
        lane.early(value);
      } else {
        lane.insertHeldBack(value);
      }
      if (value % rows == 0) {
        lanes.forEach(Script.Table::release);
        script.report();
        script.number = 0;
      }
    }

    for (int poll = 0; poll < 100_000 && script.changes.size() < 1_200; poll++) {
      List<Change> changes = script.subscription.poll(Duration.ZERO).changes();
      script.changes.addAll(changes);
      if (!changes.isEmpty() && random.nextInt(20) == 0) {
        script.resume(wanted);
      }
    }

    Map<String, List<Object>> delivered = new TreeMap<>();
    script.changes.forEach(change ->
        delivered
            .computeIfAbsent(change.table(), _ -> new ArrayList<>())
            .add(change.after().get("n")));
    assertThat(delivered).isEqualTo(written);
  }
}

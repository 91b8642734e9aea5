package dev.tidemark.acceptance.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.acceptance.consumer.Latecomer;
import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Excludes a column of a table that has been captured with it, and purges its values. */
final class LateExclusion {
  /** The docs say that the internal topics are trimmed all the time, and name no bound. */
  private static final long TRIMMING_MILLIS = 60_000;

  private static final String GROUP = "laggard";

  private final Cluster cluster;
  private final Operator operator;
  private final Setup setup;
  private final Latecomer latecomer;

  LateExclusion(Cluster cluster) {
    this.cluster = cluster;
    operator = cluster.operator;
    setup = operator.history().setup;
    latecomer = new Latecomer(operator.bootstrap(), setup);
  }

  /** The writers and the checker must have finished. */
  void run(Injector injector) throws Exception {
    operator.configure(Trial.LATER_READ_CAP_MB_S, Purge.TABLE);
    cluster.whileDead(() -> {});
    injector.inject(Fault.KILL_MERGER, cluster.awaitNodes());
    operator.awaitLive();
    String topic = setup.topicOf(Purge.TABLE);
    if (!setup.topics().equals("shared")) {
      purge();
    } else if (operator.run("purge").errors().contains(" is shared")) {
      operator.expect(1, topic, "purge", "--yes");
    } else {
      // With many shards, the table can have its partitions to itself.
      operator.expect(0, topic, purge(endedTopics(), "--yes"));
      assertThat(holdersOnceTrimmed()).as("topics with a purged note").isEmpty();
      operator.expect(0, "Exact", "verify");
    }
    operator.expect(0, "Exact", "verify", Purge.TABLE.toString());
  }

  private void purge() throws Exception {
    String topic = setup.topicOf(Purge.TABLE);
    Set<String> holdersBefore = latecomer.topicsWith(Purge.MARKER);
    long whole = countKept();
    operator.expect(0, "purge", "check");
    List<String> kept = endedTopics();
    operator.expect(0, topic, purge(kept));
    try (Admin admin = operator.kafka()) {
      admin
          .alterConsumerGroupOffsets(
              GROUP, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)))
          .all()
          .get();
      operator.expect(1, GROUP, purge(kept, "--yes"));
      admin.deleteConsumerGroups(List.of(GROUP)).all().get();
    }
    assertThat(countKept()).as("records after a listing and a refused purge").isEqualTo(whole);

    operator.expect(0, topic, purge(kept, "--yes"));
    assertThat(operator.run("check").output()).doesNotContain("purge");
    operator
        .history()
        .purges
        .add(
            new Purge(
                holdersBefore,
                holdersOnceTrimmed(),
                latecomer.records(Purge.TABLE),
                latecomer.progress(Purge.TABLE)));
  }

  /** No table that the trial ends has the column, and the search afterwards covers their topics. */
  private List<String> endedTopics() throws Exception {
    Matcher listed =
        Pattern.compile("under any name: ([^;]*); (?:delete|name) each")
            .matcher(operator.run("purge").errors());
    return listed.results().flatMap(one -> Stream.of(one.group(1).split(", "))).toList();
  }

  private static String[] purge(List<String> kept, String... more) {
    return Stream.of(
            Stream.of("purge"), kept.stream().map(topic -> "--keep=" + topic), Stream.of(more))
        .flatMap(words -> words)
        .toArray(String[]::new);
  }

  /** Compaction may take a deleted key's records away at any time. */
  private long countKept() throws Exception {
    return latecomer.records(Purge.TABLE).stream()
        .filter(
            found -> !setup.isCompacted(Purge.TABLE) || found.record().after() != RowIdentity.NONE)
        .count();
  }

  private Set<String> holdersOnceTrimmed() throws Exception {
    long deadlineMillis = System.currentTimeMillis() + TRIMMING_MILLIS;
    Set<String> holders = latecomer.topicsWith(Purge.MARKER);
    while (!holders.isEmpty() && System.currentTimeMillis() < deadlineMillis) {
      Time.sleepMillis(1_000);
      holders = latecomer.topicsWith(Purge.MARKER);
    }
    return holders;
  }
}

package dev.tidemark.kafka.upgrade;

import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.TailReader;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.shard.SavedTables;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Placement;
import dev.tidemark.upgrade.RefusedException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks a last commit that has no manifest, as those of releases before 0.7.0 have none. */
record TornCommits(int shard, Clients clients, Topics topics) {
  static RefusedException refusal(int shard) {
    return new RefusedException(
        "Kafka has made the last commit of shard %d only in part; %s"
            .formatted(shard, RefusedException.RUN_OLD_NODES));
  }

  /**
   * The records that Kafka has aborted in the topic of schemas. No old node would miss those, so
   * they must be written again. Throws if the tear is in a topic with rows.
   */
  List<LooseRecord> lackingSchemas(ShardLog.Saved upgraded, OldOffsets offsets) {
    Destination schemas = Destinations.of(topics.names().partition(Topic.SCHEMAS, shard));
    Set<Destination> all = new HashSet<>();
    all.add(schemas);
    all.add(Destinations.of(topics.names().partition(Topic.EARLY, shard)));
    for (Placement table : SavedTables.of(upgraded.state())) {
      table
          .lanesIn(shard)
          .forEach(lane -> all.add(new Destination(table.topic(), table.partition(lane))));
    }
    // What was aborted there may have been parked instead.
    offsets.ends().backlogs().keySet().forEach(track -> all.remove(track.to()));

    Cursor committed = SavedTables.cursorOf(upgraded.place());
    Map<Destination, TearScan> scans = new TreeMap<>();
    clients
        .brokerClients()
        .use(client -> {
          Destinations.ends(client, all)
              .forEach((one, end) ->
                  scans.put(
                      one,
                      one.equals(schemas)
                          ? TearScan.ofAll(committed, end.offset())
                          : TearScan.ofLastRecords(committed, end.offset())));
          new TailReader<>(client, topics, scans, (batch, scan) -> scan.take(batch)).read();
          return scans;
        });
    TearScan ofSchemas = scans.remove(schemas);
    scans.forEach((one, scan) -> {
      // Where an offset is saved, the replay leaves out what lies beyond it.
      if (scan.isBehind() || (scan.isAhead() && !offsets.next().containsKey(one))) {
        throw new RefusedException(
            "Kafka has made it only in part, in %s, so do what the old tidemark status and verify say"
                .formatted(one.topic()));
      }
    });
    return ofSchemas == null ? List.of() : ofSchemas.lacking();
  }
}

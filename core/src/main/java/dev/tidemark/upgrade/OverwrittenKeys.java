package dev.tidemark.upgrade;

import dev.tidemark.model.table.Placement;
import dev.tidemark.output.encoding.SinkReplay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.node.ObjectNode;

/**
 * Up to 0.5.0 a detached partition stayed in its root's topic, where its records could replace its
 * successor's. No repair sees that, as it compares a table only with its own records. This marks
 * the leaves that have lost a key. Those that prove to be still attached get a fresh copy, and the
 * others have lost theirs rightly.
 */
final class OverwrittenKeys implements Step {
  private record Partition(String topic, int index) {}

  /** The leaves of one partition, each with the seq at which its present rows begin. */
  private record Leaves(Map<String, Long> firstSeqs) implements SinkReplay.Tables {
    @Override
    public boolean isLeaf(String table) {
      return true;
    }

    @Override
    public boolean isCurrent(String table, long seq) {
      return seq >= firstSeqs.getOrDefault(table, 1L);
    }

    @Override
    public boolean mayStand(String table, long seq) {
      return true;
    }
  }

  @Override
  public void apply(OldData old) {
    Set<String> overwritten = new TreeSet<>();
    Set<String> expired = new TreeSet<>();
    Map<Partition, Leaves> families = keyedLeaves(old.shards());
    addForgotten(old, families);
    families.forEach((partition, leaves) -> {
      long budgetBytes = Runtime.getRuntime().maxMemory() / 4;
      try (SinkReplay sink = new SinkReplay(budgetBytes, old.config().node().spillDirectory())) {
        old.outputKeys().read(partition.topic(), partition.index(), sink::accept);
        sink.flaws(leaves).forEach(flaw -> overwritten.add(flaw.table()));
      }
      if (old.outputKeys().hasExpired(partition.topic(), partition.index())) {
        expired.add(partition.topic());
      }
    });
    Set<String> kept = new TreeSet<>(overwritten);
    for (ObjectNode lane : old.lanes()) {
      String table = Trees.table(lane).toString();
      if (overwritten.contains(table)) {
        lane.put("overwritten", true);
        if (!keepsRows(old, lane)) {
          kept.remove(table);
        }
      }
    }
    if (!kept.isEmpty()) {
      old.needsConsent(
          "Another table's records have replaced rows of %s, which keep their rows. For those that are dropped or detached by now, nothing sends them again. That is right if a successor took their keys. If not, tidemark tail prints a partition's own records, from which you can mend the sinks."
              .formatted(String.join(", ", kept)));
    }
    if (!overwritten.isEmpty()) {
      old.note(
          "Another table's records have replaced rows of these partitions, so those that are still attached get a fresh copy: "
              + String.join(", ", overwritten)
              + ".");
    }
    doubt(old, expired, "Records have expired from");
  }

  /** Whether its rows would stay as they are if it were dropped before its fresh copy. */
  private static boolean keepsRows(OldData old, ObjectNode lane) {
    Placement leaf = Trees.as(lane.get("placement"), Placement.class);
    return lane.at("/output/capture/settings/keepOnDrop").asBoolean(false)
        || old.config().ignoresDrops(leaf.table(), leaf.parents(), List.of());
  }

  /** A topic has its kept rows even if none of its leaves has a lane any more. */
  private static void addForgotten(OldData old, Map<Partition, Leaves> families) {
    for (ObjectNode tombstone : old.every("tombstone")) {
      Placement leaf = Trees.as(tombstone.get("placement"), Placement.class);
      if (leaf.family() && tombstone.path("leavesRows").asBoolean(false)) {
        for (int lane = 0; lane < leaf.lanes(); lane++) {
          families.putIfAbsent(
              new Partition(leaf.topic(), leaf.partition(lane)), new Leaves(Map.of()));
        }
      }
    }
  }

  /** Its replay can add records that were not there to be searched. */
  static void noteTail(OldData old, OldShard shard) {
    Set<String> topics = new TreeSet<>();
    keyedLeaves(List.of(shard)).keySet().forEach(partition -> topics.add(partition.topic()));
    doubt(old, topics, "The old nodes had not finished their last writes to");
  }

  private static void doubt(OldData old, Set<String> topics, String cause) {
    if (!topics.isEmpty()) {
      old.needsConsent(
          "%s %s. That can hide that a detached or dropped partition replaced another's rows. If a range of keys there has ever passed between partitions, empty the sinks after the upgrade, and run tidemark resnapshot --fresh --emptied for its tables."
              .formatted(cause, String.join(", ", topics)));
    }
  }

  private static Map<Partition, Leaves> keyedLeaves(List<OldShard> shards) {
    Map<Partition, Leaves> found = new HashMap<>();
    for (OldShard shard : shards) {
      for (ObjectNode lane : shard.lanes()) {
        Placement leaf = Trees.as(lane.get("placement"), Placement.class);
        if (leaf.family() && !lane.at("/output/capture/shape/key").isEmpty()) {
          found
              .computeIfAbsent(
                  new Partition(leaf.topic(), leaf.partition(shard.indexOf(lane))),
                  _ -> new Leaves(new HashMap<>()))
              .firstSeqs()
              .put(leaf.table().toString(), lane.at("/output/emitter/firstSeq").asLong(1));
        }
      }
    }
    return found;
  }
}

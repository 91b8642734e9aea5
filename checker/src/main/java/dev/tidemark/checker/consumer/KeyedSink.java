package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A sink of the debezium format that upserts and deletes by Kafka key. Counts can be exact while
 * such a sink is wrong, as when a key's new row comes before the delete of its old one. The two
 * agree if each record finds its {@code before} under its key. Safe to share between threads.
 */
public final class KeyedSink {
  private final Set<String> rootTopics;
  private final Causes causes;
  private final Map<Target, Map<Long, Slot>> targets = new HashMap<>();
  private final List<Mismatch> mismatches = new ArrayList<>();
  private final Map<String, Fault> firstFaults = new HashMap<>();

  /** One of the sink's tables. In a root's topic, all partitions feed the same one. */
  private record Target(String topic, String table) {}

  /** It outlasts its row, as nothing would order a key's records across Kafka partitions. */
  private record Slot(long row, String table, int partition, long seq) {}

  private record Fault(long pos, String text) {}

  /** A record whose {@code before} is not the row that an earlier one gave its key. */
  private record Mismatch(Evidence.LaneName lane, long earlierSeq, long seq, long pos) {}

  /** As {@link Evidence#altersBetween}. */
  public interface Alterations {
    boolean altersBetween(Evidence.LaneName lane, long seq, long laterSeq);
  }

  public KeyedSink(Set<String> rootTopics, Causes causes) {
    this.rootTopics = rootTopics;
    this.causes = causes;
  }

  synchronized void apply(Delivery delivery, Decoded decoded) {
    if (!decoded.format().equals("debezium")) {
      return;
    }
    String topic = delivery.record().topic();
    String table = delivery.lane().table();
    Map<Long, Slot> slots =
        targets.computeIfAbsent(
            new Target(topic, rootTopics.contains(topic) ? "" : table), _ -> new HashMap<>());
    Received record = decoded.records().isEmpty() ? null : decoded.records().getFirst();
    if (record == null) {
      write(slots, delivery, RowIdentity.NONE, RowIdentity.NONE);
    } else if (record.truncates()) {
      if (slots.values().stream()
          .anyMatch(slot -> slot.row() != RowIdentity.NONE && !slot.table().equals(table))) {
        fault(delivery, "empties a sink of another table's rows");
      }
      slots.clear();
    } else if (delivery.record().key() != null) {
      write(slots, delivery, record.before(), record.after());
    }
  }

  private void write(Map<Long, Slot> slots, Delivery delivery, long before, long after) {
    String table = delivery.lane().table();
    int partition = delivery.record().partition();
    Slot old =
        slots.put(
            RowIdentity.bytes(delivery.record().key()),
            new Slot(after, table, partition, delivery.seq()));
    if (old != null && old.partition() != partition) {
      fault(delivery, "has a key that another Kafka partition has had");
    } else if (old == null || old.row() == RowIdentity.NONE) {
      if (before != RowIdentity.NONE) {
        fault(delivery, "changes a key that a sink lacks");
      }
    } else if (old.table().equals(table)) {
      if (before != old.row()) {
        mismatches.add(new Mismatch(delivery.lane(), old.seq(), delivery.seq(), delivery.pos()));
      }
    } else if (before != RowIdentity.NONE
        || after == RowIdentity.NONE
        || !causes.declaresBy(Causes.Kind.IGNORED, old.table(), delivery.pos())) {
      fault(delivery, "takes a key that a sink has from " + old.table());
    }
  }

  private void fault(Delivery delivery, String text) {
    firstFaults.putIfAbsent(
        delivery.lane().table(), new Fault(delivery.pos(), "seq " + delivery.seq() + " " + text));
  }

  /**
   * After hidden DDL only counts are promised. A test may declare that after its records came. A
   * sink's owner follows each alteration, after which the counts check a row.
   */
  public synchronized void check(Alterations alterations, Findings findings) {
    Map<String, Fault> faults = new HashMap<>(firstFaults);
    for (Mismatch one : mismatches) {
      if (!alterations.altersBetween(one.lane(), one.earlierSeq(), one.seq())) {
        Fault fault =
            new Fault(
                one.pos(), "seq " + one.seq() + " replaces a row in a sink that is not its before");
        faults.merge(
            one.lane().table(),
            fault,
            (known, other) -> known.pos() <= other.pos() ? known : other);
      }
    }
    faults.forEach((table, fault) -> {
      if (!causes.declaresBy(Causes.Kind.HIDDEN_DDL, table, fault.pos())) {
        findings.add(table, fault.text());
      }
    });
  }
}

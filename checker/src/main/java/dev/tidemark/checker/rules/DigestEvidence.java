package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Appearance;
import dev.tidemark.checker.evidence.Balances;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.evidence.Schema;
import dev.tidemark.checker.evidence.SourceChange;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one sum per table and lane, so it needs no disk and no memory per row. It judges the order
 * of all records, but the rows only at the end, and only if the source has stopped changing.
 */
public final class DigestEvidence implements Evidence {
  private final Map<String, Sum> sources = new ConcurrentHashMap<>();
  private final Map<LaneName, Sum> outputs = new ConcurrentHashMap<>();

  private static final class Sum {
    private long rows;
    private long identities;
    private @Nullable Received previous;
    private @Nullable String disorder;

    void apply(long before, long after, long count) {
      if (before == RowIdentity.NONE && after == RowIdentity.NONE) {
        rows = 0;
        identities = 0;
      }
      rows += (after == RowIdentity.NONE ? 0 : count) - (before == RowIdentity.NONE ? 0 : count);
      identities += count * (after - before);
    }
  }

  @Override
  public void source(String table, SourceChange change) {
    sources.computeIfAbsent(table, _ -> new Sum()).apply(change.before(), change.after(), 1);
  }

  @Override
  public void forgetSource() {
    sources.clear();
  }

  @Override
  public void received(LaneName lane, Topic topic, Received record) {
    if (topic == Topic.TABLE) {
      Sum sum = outputs.computeIfAbsent(lane, _ -> new Sum());
      // Only the reports say where a table that has moved begins to count.
      long base = lane.placement() == 0 ? 0 : record.seq() - 1;
      LaneRules.checkPair(
          base,
          sum.previous,
          record,
          text -> sum.disorder = sum.disorder == null ? text : sum.disorder);
      sum.previous = record;
      if (!record.alters()) {
        sum.apply(record.before(), record.after(), record.count());
      }
    }
  }

  @Override
  public void spelt(LaneName lane, Longs cells) {}

  @Override
  public void altered(LaneName lane, long seq, Alter alter) {
    outputs.computeIfAbsent(lane, _ -> new Sum()).disorder =
        "seq " + seq + " alters its rows, which a sum cannot follow";
  }

  @Override
  public boolean altersBetween(LaneName lane, long seq, long laterSeq) {
    return false;
  }

  @Override
  public void delivered(LaneName lane, Topic topic, boolean committed, long id, long bytes) {}

  @Override
  public void reported(LaneName lane, Report report) {}

  @Override
  public void described(LaneName lane, Schema schema) {}

  @Override
  public void appeared(LaneName lane, Topic topic, Appearance.Feature feature, long seq) {}

  @Override
  public boolean detailed() {
    return false;
  }

  @Override
  public Totals judge(List<Table> tables, Context context, Findings findings) {
    Totals totals = Totals.NONE;
    for (Table table : tables) {
      Sum source = sources.getOrDefault(table.name(), new Sum());
      long rows = 0;
      long identities = 0;
      for (int lane = 0; lane < table.lanes().size(); lane++) {
        Sum output = outputs.getOrDefault(table.lane(lane), new Sum());
        rows += output.rows;
        identities += output.identities;
        if (output.disorder != null) {
          findings.add(table.name(), output.disorder);
        }
      }
      Report last = table.lanes().getFirst().latest();
      if (table.exists()
          && (last == null || !last.streaming())
          && !table.left()
          && (rows != source.rows || identities != source.identities)) {
        findings.add(table.name(), differ(source.rows, rows));
      }
      totals = totals.plus(new Totals(table.left() ? 0 : rows, 1, 0, 0));
    }
    return totals;
  }

  public static String differ(long sourceRows, long outputRows) {
    return "the digests differ: %d rows in the source, %d in the output"
        .formatted(sourceRows, outputRows);
  }

  /** Adds what was received to each table's balance, and reports records out of order. */
  public void addOutputTo(Balances balances, Findings findings) {
    outputs.forEach((lane, sum) -> {
      balances.addOutput(lane.table(), sum.rows, sum.identities);
      if (sum.disorder != null) {
        findings.add(lane.table(), sum.disorder);
      }
    });
  }

  @Override
  public void close() {}
}

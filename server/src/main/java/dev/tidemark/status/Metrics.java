package dev.tidemark.status;

import dev.tidemark.mirror.MirrorProgress;
import dev.tidemark.mirror.TableStatus;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.node.Node;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Prometheus's text format. */
final class Metrics {
  private static final List<String> ROLES = List.of("coordinator", "relay", "merger", "reader");

  private final StringBuilder text = new StringBuilder();
  private final String pipeline;
  private String family = "";

  Metrics(String pipeline) {
    this.pipeline = pipeline;
  }

  void addNode(Node.Health node, boolean healthy) {
    family("node_healthy", "Whether /healthz answers 200.").sample(healthy ? 1 : 0);
    family("node_role", "Whether this node has the role.");
    ROLES.forEach(role -> sample(node.roles().contains(role) ? 1 : 0, "role", role));
    family("node_active_reads", "Reads of the source under way.").sample(node.activeReads());
    family("node_read_rows_total", "Rows read from the source.").sample(node.rowsRead());
    family("node_read_bytes_total", "Bytes read from the source.").sample(node.bytesRead());
    Runtime jvm = Runtime.getRuntime();
    family("node_heap_used_bytes", "Garbage included.")
        .sample(jvm.totalMemory() - jvm.freeMemory());
    family("node_heap_max_bytes", "The heap's limit.").sample(jvm.maxMemory());
  }

  void addPipeline(Status status) {
    family("nodes", "Live nodes.").sample(status.nodes().size());
    family("halted", "Whether a lost history waits for tidemark new-epoch.")
        .sample(status.halt() == null ? 0 : 1);
    family("tables", "Tables in each state.");
    Status.STATES.forEach(state -> sample(status.count(state), "state", state));
    family("changes_total", "Source changes merged.").sample(status.changes());
    family("copy_rows_left", "An estimate, over all copies and repairs.").sample(status.rowsLeft());
    if (status.lagMillis() != null) {
      family("lag_seconds", "Age of the latest commit that the slowest shard has merged.")
          .sample(status.lagMillis() / 1000.0);
    }
    if (status.headroomBytes() != null) {
      family("log_headroom_bytes", "How much more log the source will keep.")
          .sample(status.headroomBytes());
    }
    if (status.headroomMillis() != null) {
      family("log_headroom_seconds", "How long the log headroom lasts at the log's recent rate.")
          .sample(status.headroomMillis() / 1000);
    }
    family("last_gap_position", "Where the latest lost stretch of the log ends; 0 if none.")
        .sample(
            status.tables().stream()
                .map(Status.Table::gap)
                .filter(Objects::nonNull)
                .mapToLong(LaneProgress.Gap::to)
                .max()
                .orElse(0));
    family("epoch", "Rises when positions start anew, as after a restore of the source.")
        .sample(Math.max(1, status.epoch()));
    family("table_not_live", "One series for each table that is not live.");
    for (Status.Table table : status.tables()) {
      if (!table.live()) {
        sample(1, "table", table.name(), "state", table.state());
      }
    }
    family("table_recopying", "One series for each table that is being read again.");
    for (Status.Table table : status.tables()) {
      if (table.recopy() != null) {
        sample(1, "table", table.name(), "cause", table.recopy().label());
      }
    }
  }

  void addMirror(MirrorProgress mirror, OptionalLong lagMillis) {
    family("mirror_active", "Whether this mirror is the one that writes to the target.")
        .sample(mirror.active() ? 1 : 0);
    family("mirror_changes_total", "Changes stored, copied rows included.")
        .sample(mirror.changes());
    if (!mirror.active()) {
      return;
    }
    lagMillis.ifPresent(millis ->
        family("mirror_lag_seconds", "Age of the last cut that it has committed.")
            .sample(millis / 1000.0));
    family("mirror_exact_tables", "Tables that equal the source at that cut.")
        .sample(mirror.tables().values().stream().filter(TableStatus::exact).count());
    family("mirror_table_not_exact", "One series for each other table that it follows.");
    mirror
        .tables()
        .forEach((name, table) -> {
          if (!table.exact() && !table.retired()) {
            sample(1, "table", name, "state", table.state());
          }
        });
  }

  /** Prometheus takes a name that ends in {@code _total} for a counter. */
  private Metrics family(String name, String help) {
    family = "tidemark_" + name;
    text.append("# HELP " + family + " " + help + "\n");
    text.append("# TYPE " + family + (name.endsWith("_total") ? " counter\n" : " gauge\n"));
    return this;
  }

  private void sample(Number value, String... labelsAndValues) {
    text.append(family + "{pipeline=\"" + pipeline + "\"");
    for (int index = 0; index < labelsAndValues.length; index += 2) {
      String escaped =
          labelsAndValues[index + 1]
              .replace("\\", "\\\\")
              .replace("\"", "\\\"")
              .replace("\n", "\\n");
      text.append("," + labelsAndValues[index] + "=\"" + escaped + "\"");
    }
    text.append("} " + value + "\n");
  }

  String text() {
    return text.toString();
  }
}

package dev.tidemark.status;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** A status as lines of text. Given a series of them, it adds rates and the time left. */
public final class StatusText {
  private static final String WAITING = "waiting for transactions open in the source";
  private static final int BAR_CELLS = 20;

  /** What needs an operator comes first, then what is moving, then what has had a gap. */
  private static final Comparator<Status.Table> URGENCY =
      Comparator.comparing((Status.Table table) -> !table.failed())
          .thenComparing(Status.Table::live)
          .thenComparing(table -> table.live() || table.copiedRows() == 0)
          .thenComparing(table -> table.live() && table.gap() == null)
          .thenComparingLong(table -> -table.rowsLeft());

  private final int maxTables;
  private final int maxNodes;
  private final Rates rates = new Rates();

  /** Tables and nodes beyond these limits are only counted. */
  public StatusText(int maxTables, int maxNodes) {
    this.maxTables = maxTables;
    this.maxNodes = maxNodes;
  }

  public List<String> lines(Status status) {
    rates.add(status);
    List<String> lines = new ArrayList<>();
    lines.add(headline(status));
    if (status.rowsLeft() > 0) {
      lines.add("copy " + progress(status.copiedRows(), status.rowsLeft(), rates.rowsPerSecond()));
    }
    if (status.copyLimit() != null) {
      lines.add(status.copyLimit().sentence());
    }
    if (status.failover() != null) {
      lines.add(status.failover());
    }
    status.warnings().forEach(warning -> lines.add("warning: " + warning));
    section(
        lines,
        List.of("TABLE", "STATE", "ROWS", ""),
        status.tables().stream().sorted(URGENCY).limit(maxTables).map(this::row).toList(),
        status.tables().size());
    section(
        lines,
        List.of("HOST", "PID", "ROLES", "PAGE", "ID", ""),
        status.nodes().stream()
            .sorted(
                Comparator.comparing((Status.Node node) -> node.error() == null)
                    .thenComparingInt(node -> -node.roles().size()))
            .limit(maxNodes)
            .map(StatusText::row)
            .toList(),
        status.nodes().size());
    return lines.stream().map(Units::printable).toList();
  }

  private String headline(Status status) {
    String states =
        Status.STATES.stream()
            .filter(state -> status.count(state) > 0)
            .map(state -> Units.count(status.count(state)) + " " + state)
            .collect(Collectors.joining(", "));
    List<String> parts = new ArrayList<>();
    parts.add(
        Units.count(status.tables().size(), "table")
            + (states.isEmpty() ? "" : " (" + states + ")"));
    parts.add(Units.count(status.nodes().size(), "node"));
    if (status.lagMillis() != null) {
      parts.add("lag " + Units.time(status.lagMillis()));
    }
    if (rates.known()) {
      parts.add(Units.count(rates.changesPerSecond()) + " changes/s");
    }
    if (status.headroomBytes() != null) {
      Long millis = status.headroomMillis();
      parts.add(
          "log headroom "
              + Units.bytes(status.headroomBytes())
              + (millis == null ? "" : " or " + Units.time(millis)));
    }
    return status.name() + ": " + String.join(", ", parts);
  }

  private List<String> row(Status.Table table) {
    String detail;
    if (table.error() != null) {
      detail = table.error();
    } else if (table.waiting() && table.state().equals("pending")) {
      detail = WAITING;
    } else if (table.live() || table.state().equals("pending")) {
      detail =
          table.gap() == null
              ? ""
              : "changes from %d to %d may have no events"
                  .formatted(table.gap().from(), table.gap().to());
    } else {
      detail =
          progress(table.copiedRows(), table.rowsLeft(), rates.rowsPerSecond(table.name()))
              + (table.scanPercent() > 0 ? "  scanned " + table.scanPercent() + "%" : "")
              + (table.paused() ? "  paused" : "")
              + (table.waiting() ? "  " + WAITING : "");
    }
    String note = table.recopyNote() == null ? "" : "  " + table.recopyNote();
    return List.of(table.name(), table.state(), Units.count(table.rows()), (detail + note).strip());
  }

  private static List<String> row(Status.Node node) {
    return List.of(
        node.host(),
        String.valueOf(node.pid()),
        node.roles().isEmpty() ? "spare" : String.join(",", node.roles()),
        Objects.requireNonNullElse(node.http(), ""),
        node.id(),
        Objects.requireNonNullElse(node.error(), ""));
  }

  private static String progress(long doneRows, long leftRows, long rowsPerSecond) {
    int percent = (int) (100.0 * doneRows / Math.max(1, doneRows + leftRows));
    int filled = percent * BAR_CELLS / 100;
    String bar =
        String.format(
            Locale.ROOT,
            "[%s%s] %2d%%",
            "#".repeat(filled),
            ".".repeat(BAR_CELLS - filled),
            percent);
    return rowsPerSecond == 0
        ? bar
        : "%s  %s rows/s  %s left"
            .formatted(
                bar, Units.count(rowsPerSecond), Units.time(leftRows * 1000 / rowsPerSecond));
  }

  private static void section(
      List<String> lines, List<String> header, List<List<String>> rows, int total) {
    if (rows.isEmpty()) {
      return;
    }
    List<List<String>> all = new ArrayList<>(rows);
    all.addFirst(header);
    int[] widths = new int[header.size()];
    Arrays.setAll(
        widths, column -> all.stream().mapToInt(row -> row.get(column).length()).max().orElse(0));
    lines.add("");
    for (List<String> row : all) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String padding = " ".repeat(widths[column] - row.get(column).length());
        boolean figure = header.get(column).equals("ROWS");
        line.append(figure ? padding + row.get(column) : row.get(column) + padding).append("  ");
      }
      lines.add(line.toString().stripTrailing());
    }
    if (total > rows.size()) {
      lines.add("and " + Units.count(total - rows.size()) + " more");
    }
  }
}

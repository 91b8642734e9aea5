package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Purge;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.promises.Conduct;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/**
 * One writer's rows, and the changes that it makes to them. No two writers have an id in common, so
 * each knows every before-image without asking the source.
 */
final class Share {
  static final int WRITERS = 4;
  private static final int BULKY_ROWS = 50_000;

  /** So much noise is too long and too random for PostgreSQL to keep it in the row. */
  private static final int TOASTED_BYTES = 3_000;

  private static final List<String> NOTES =
      Arrays.asList(null, "", Conduct.SECRET, Conduct.SECRET + " it's \"q\" \\ \n\t Zürich 🚚");
  private static final List<String> AMOUNTS =
      Arrays.asList(null, "1.0", "1.00", "-12345678901234567890.125");
  private static final List<String> FLAGS = Arrays.asList(null, "t", "f");

  private static final List<Table> WRITTEN =
      Stream.of(Table.values()).filter(table -> table != Table.IDLE).toList();

  private final int writer;
  private final Setup setup;
  private final Random random;
  private final Map<Table, List<Row>> rows = new EnumMap<>(Table.class);
  private final List<Step.AddColumn> added = new ArrayList<>();
  private long keys;

  Share(int writer, Setup setup) {
    this.setup = setup;
    this.writer = writer;
    random = new Random(writer);
    for (Table table : Table.values()) {
      rows.put(table, new ArrayList<>());
    }
  }

  List<Step> first() {
    List<Step> steps = new ArrayList<>();
    for (Table table : Table.values()) {
      int firstRows = setup.isBulky(table) ? BULKY_ROWS : table.firstRows;
      for (int i = 0; i < firstRows / WRITERS; i++) {
        steps.add(insert(table));
      }
    }
    steps.add(apply(new Step.Change(Table.TIES, null, fresh(Table.TIES), 2_000)));
    return steps;
  }

  List<Step> small() {
    List<Step> steps = new ArrayList<>();
    for (int i = random.nextInt(6); i >= 0; i--) {
      Table table = WRITTEN.get(random.nextInt(WRITTEN.size()));
      steps.add(
          rows.get(table).isEmpty() || random.nextInt(4) == 0 ? insert(table) : changeOne(table));
    }
    return steps;
  }

  List<Step> big() {
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      steps.add(insert(Table.PARCELS));
      steps.add(changeOne(Table.PARCELS));
      steps.add(changeOne(Table.ORDERS));
      steps.add(i % 4 == 0 ? insert(Table.ORDERS) : insert(Table.PINGS));
    }
    Row same = fresh(Table.SCANS);
    steps.add(apply(new Step.Change(Table.SCANS, null, same, 3_000)));
    steps.add(apply(new Step.Change(Table.SCANS, same, moved(Table.SCANS, same), 200)));
    steps.add(apply(new Step.Change(Table.SCANS, same, null, 2_700)));
    return steps;
  }

  private Step insert(Table table) {
    return apply(
        new Step.Change(table, null, fresh(table), table.keyed() || random.nextInt(8) > 0 ? 1 : 3));
  }

  private Step changeOne(Table table) {
    List<Row> own = rows.get(table);
    Collections.swap(own, random.nextInt(own.size()), own.size() - 1);
    Row before = own.getLast();
    Row after =
        switch (random.nextInt(4)) {
          case 0 -> null;
          case 1 -> moved(table, before);
          default ->
              moved(table, before)
                  .with("id", before.get("id"))
                  .with("flag", "t".equals(before.get("flag")) ? "f" : "t");
        };
    return apply(new Step.Change(table, before, after, 1));
  }

  /** A row with another id. */
  private Row moved(Table table, Row before) {
    return Stream.generate(() -> fresh(table))
        .filter(row -> !row.get("id").equals(before.get("id")))
        .findFirst()
        .orElseThrow();
  }

  private Row fresh(Table table) {
    // Keys are scattered over the whole range, and keyless ids are few so that rows repeat.
    long number = table.keyed() ? ++keys * 7_919 % 10_000_019 : random.nextInt(4);
    String depot = random.nextInt(20) == 0 ? null : Integer.toString(random.nextInt(300) - 20);
    if (table == Table.TIES && random.nextInt(10) > 0) {
      depot = "7";
    }
    String note = random.nextInt(2_000) == 0 ? noise(TOASTED_BYTES) : pick(NOTES);
    note = setup.isBulky(table) ? noise(600) : note;
    note = table == Table.PEOPLE && note != null ? Table.WITHHELD + note : note;
    note = table == Purge.TABLE && note != null ? Purge.MARKER + note : note;
    Row row =
        Row.of(
            Table.COLUMNS,
            Arrays.asList(
                Long.toString(number * WRITERS + writer), depot, note, pick(AMOUNTS), pick(FLAGS)));
    for (Step.AddColumn column : added) {
      row = column.table() == table ? row.with(column.name(), "v" + random.nextInt(3)) : row;
    }
    return row;
  }

  private String noise(int bytes) {
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    return Conduct.SECRET + Base64.getEncoder().encodeToString(noise);
  }

  private String pick(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }

  List<Row> rows(Table table) {
    return rows.get(table);
  }

  Step apply(Step step) {
    List<Row> own = rows.get(step.table());
    switch (step) {
      case Step.Truncate _ -> own.clear();
      case Step.Swap swap -> {
        if (swap.leads()) {
          rows.put(swap.table(), rows.put(swap.other(), own));
        }
      }
      case Step.Rewrite rewrite -> own.replaceAll(row -> row.with("note", rewrite.note()));
      case Step.AddColumn column -> {
        added.add(column);
        own.replaceAll(row -> row.with(column.name(), column.fill()));
      }
      case Step.Change change -> {
        for (int i = 0; i < change.count() && change.before() != null; i++) {
          own.remove(own.lastIndexOf(change.before()));
        }
        if (change.after() != null) {
          own.addAll(Collections.nCopies(change.count(), change.after()));
        }
      }
    }
    return step;
  }

  void undo(List<Step> steps) {
    for (Step step : steps.reversed()) {
      Step.Change change = (Step.Change) step;
      apply(new Step.Change(change.table(), change.after(), change.before(), change.count()));
    }
  }
}

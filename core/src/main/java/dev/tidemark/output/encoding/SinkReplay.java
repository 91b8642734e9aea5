package dev.tidemark.output.encoding;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * One partition as a sink that goes by key reads it: from its first record, and a family's leaves
 * together. It finds what no audit of one table's latest copy can.
 */
public final class SinkReplay implements AutoCloseable {
  /** What is known of a table's records. */
  public interface Tables {
    boolean isLeaf(String table);

    /** Whether the source has the row of this record, if that is its table's last for the key. */
    boolean isCurrent(String table, long seq);

    /** Whether its row may stand all the same, as one that an ended table has left does. */
    boolean mayStand(String table, long seq);

    /** Is told of each row that the sink has in the end. */
    default void stands(String table, long seq) {}
  }

  /** What a sink has wrong of this table. */
  public record Flaw(String table, String sentence) {}

  private record Last(String table, long seq, long offset, boolean leavesRow, String key) {
    static Last of(Slice image) {
      List<String> cells = Image.values(image, 5).stream().map(String::valueOf).toList();
      return new Last(
          cells.get(0),
          Long.parseLong(cells.get(1)),
          Long.parseLong(cells.get(2)),
          Boolean.parseBoolean(cells.get(3)),
          cells.get(4));
    }

    Slice image() {
      return Image.of(List.of(table, "" + seq, "" + offset, "" + leavesRow, key));
    }
  }

  private final LatestByKey byTable;
  private final LatestByKey sink;
  private long truncatedAt = -1;

  public SinkReplay(long budgetBytes, Path spillDirectory) {
    byTable = new LatestByKey(budgetBytes / 2, spillDirectory);
    sink = new LatestByKey(budgetBytes / 2, spillDirectory);
  }

  public void accept(TopicReader.Stored record) {
    Slice table = record.table();
    Slice key = record.key();
    Slice value = record.value();
    if (table == null || record.lastSeq() <= 0) {
      return;
    }
    if (key != null) {
      boolean leavesRow = value != null && DebeziumCodec.leavesRow(value);
      Last last =
          new Last(
              table.text(),
              record.lastSeq(),
              record.offset(),
              leavesRow,
              DebeziumCodec.bareKey(key).text());
      byTable.put(Slice.utf8(last.table() + last.key()), last.offset(), last.image());
    } else if (value != null
        && value.text().contains("{\"before\":null,\"after\":null,\"source\":")) {
      truncatedAt = record.offset();
    }
  }

  /** One for each table and kind. */
  public List<Flaw> flaws(Tables tables) {
    byTable.forEach(own -> {
      Last last = Last.of(requireNonNull(own.row()));
      Slice slot = Slice.utf8((tables.isLeaf(last.table()) ? "" : last.table()) + last.key());
      sink.put(slot, last.offset(), own.row());
      if (last.leavesRow() && tables.isCurrent(last.table(), last.seq())) {
        sink.expect(slot, last.image());
      }
    });
    Map<String, Long> counts = new TreeMap<>();
    Map<String, Last> examples = new HashMap<>();
    BiConsumer<String, Last> note =
        (text, last) -> {
          counts.merge(text.formatted(last.table()), 1L, Long::sum);
          examples.putIfAbsent(text.formatted(last.table()), last);
        };
    sink.forEach(slot -> {
      Last standing = Last.of(requireNonNull(slot.row()));
      if (standing.leavesRow() && standing.offset() > truncatedAt) {
        tables.stands(standing.table(), standing.seq());
        if (!tables.mayStand(standing.table(), standing.seq())) {
          note.accept("still has former rows of %s", standing);
        }
      }
      slot.expected().stream()
          .map(Last::of)
          .filter(row -> !row.equals(standing))
          .forEach(row -> note.accept("has lost rows of %s to another table's records", row));
    });
    return counts.entrySet().stream()
        .map(flaw -> {
          Last example = requireNonNull(examples.get(flaw.getKey()));
          return new Flaw(
              example.table(),
              "%s (%d, such as the key %s)"
                  .formatted(flaw.getKey(), flaw.getValue(), example.key()));
        })
        .toList();
  }

  @Override
  public void close() {
    byTable.close();
    sink.close();
  }
}

package dev.tidemark.store.rows;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.Visibility;
import java.util.List;

/**
 * What a set of stored rows amounts to. Applying every commit above {@code replayPos} that {@code
 * visibility} does not see brings them up to date.
 */
public record Checkpoint(
    Visibility visibility, long replayPos, List<Entry> tables, List<Tables.Retired> retired) {
  private static final int VERSION = 1;

  /** One table of the catalog. */
  public record Entry(TableDefinition definition, Statistics.Figures figures) {}

  /** That of no rows at all. */
  public static Checkpoint empty(long logStart) {
    return new Checkpoint(new Visibility(0, List.of()), logStart, List.of(), List.of());
  }

  public static Checkpoint of(Visibility visibility, long replayPos, Tables tables) {
    List<Entry> entries =
        tables.all().stream()
            .map(table -> new Entry(table.definition(), table.statistics().figures()))
            .toList();
    return new Checkpoint(visibility, replayPos, entries, tables.retired());
  }

  public static Checkpoint decode(Slice sealed) {
    return Envelope.openJson("the store's checkpoint", VERSION, sealed, Checkpoint.class);
  }

  public byte[] encode() {
    return Envelope.sealJson(VERSION, this);
  }

  Tables catalog() {
    return new Tables(
        tables.stream()
            .map(each -> new Table(each.definition, new Statistics(each.figures)))
            .toList(),
        retired);
  }
}

package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.Passage;
import dev.tidemark.source.gate.TableColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All of a table's columns at one time: those of the {@code wanted} description, which the oracles
 * judge, and then the secret ones. The log has them all, and only the gates take any out.
 */
record Columns(Shape wanted, Description description, List<Column> secrets) {
  /** An entry of the log that must pass the gates. */
  record Gated(Function<LogGates, Consumer<LogListener>> through) implements Consumer<LogListener> {
    @Override
    public void accept(LogListener listener) {
      throw new AssertionError("an entry has passed no gate");
    }
  }

  static Columns of(Relation relation) {
    return new Columns(relation.shape(), relation.describe(), List.copyOf(relation.secrets));
  }

  TableColumns all() {
    return new TableColumns(
        wanted.relation(),
        wanted.name(),
        whole().map(column -> new TableColumns.Member(column.id(), column.name())).toList());
  }

  Description describe(Set<String> denied) {
    return description instanceof Description.Usable
        ? new Description.Usable(shape(denied))
        : description;
  }

  Shape shape(Set<String> denied) {
    List<Column> kept = whole().filter(column -> !denied.contains(column.name())).toList();
    return new Shape(
            wanted.name(),
            wanted.relation(),
            kept.equals(wanted.columns()) ? wanted.layout() : -kept.hashCode(),
            kept,
            wanted.key(),
            wanted.indexes(),
            whole().map(Column::name).filter(denied::contains).toList())
        .withAttachment(wanted.attachment());
  }

  Consumer<LogListener> change(Slice before, Slice after, long address) {
    return new Gated(gates -> {
      List<String> names = all().names();
      Passage passage = gates.rows(wanted.relation(), wanted.name(), names);
      if (passage.refusal() != null) {
        return log -> log.altered(wanted.relation(), refused(passage), true);
      }
      Slice oldRow = before == null ? null : passage.cut(withSecrets(before), names);
      Slice newRow = after == null ? null : passage.cut(withSecrets(after), names);
      return log ->
          log.change(wanted.relation(), shape(passage.denied()).layout(), oldRow, newRow, address);
    });
  }

  Consumer<LogListener> defined(Occasion occasion, boolean imagesChanged) {
    return defined(occasion, imagesChanged, null);
  }

  /** {@code added} is null unless the DDL has changed no other value. */
  Consumer<LogListener> defined(Occasion occasion, boolean imagesChanged, List<Shape.Added> added) {
    return new Gated(gates -> {
      Passage passage = gates.define(all(), occasion);
      Description now = passage.refusal() == null ? describe(passage.denied()) : refused(passage);
      Description told =
          now instanceof Description.Usable(Shape shape) && !passage.reshapes()
              ? new Description.Usable(shape.withAdded(added))
              : now;
      return log -> log.altered(wanted.relation(), told, imagesChanged || passage.reshapes());
    });
  }

  Consumer<LogListener> arrived(Arrival.Past past) {
    return new Gated(gates -> {
      if (past == Arrival.Past.ELSEWHERE) {
        gates.wasSelected(all().relation());
      }
      Passage passage = gates.define(all(), Occasion.Logged.ARRIVAL);
      String refusal =
          description instanceof Description.Refused refused ? refused.reason() : passage.refusal();
      // Some are large enough for several lanes.
      long bytes = all().relation() % 4 * 128_000_000;
      return log ->
          log.arrived(new Arrival(shape(passage.denied()), List.of(), past, refusal, bytes));
    });
  }

  /** For a table whose rows the log lacks, so that no lane need hear of it. */
  Consumer<LogListener> definedQuietly(Occasion occasion) {
    return new Gated(gates -> {
      var _ = gates.define(all(), occasion);
      return _ -> {};
    });
  }

  private Description refused(Passage passage) {
    return new Description.Refused(wanted.name(), passage.refusal());
  }

  private Slice withSecrets(Slice image) {
    if (secrets.isEmpty()) {
      return image;
    }
    List<String> values = new ArrayList<>(Image.values(image, wanted.columns().size()));
    secrets.forEach(_ -> values.add(Secrets.VALUE));
    return Image.of(values);
  }

  private Stream<Column> whole() {
    return Stream.concat(wanted.columns().stream(), secrets.stream());
  }
}

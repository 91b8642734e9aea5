package dev.tidemark.recovery;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.History;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.SourceException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * The catalog, for one run of a command. Each write names the binding that the last one has left,
 * and leaves the next. So none stands once another run has begun, or Kafka has lost an earlier one.
 */
final class Turn implements Catalog {
  private final Catalog catalog;
  private Binding held;

  Turn(Catalog catalog, Binding held) {
    this.catalog = catalog;
    this.held = held;
  }

  static SourceException overtaken() {
    return new SourceException("the pipeline's state has changed meanwhile; try again");
  }

  /** Throws unless all its writes are there. As it writes, no replica that is behind can answer. */
  void confirm() {
    advance(held.history());
  }

  Binding advance(History next) {
    return bind(held.with(next));
  }

  @Override
  public Optional<Binding> binding() {
    return Optional.of(held);
  }

  @Override
  public Binding bind(Binding next) {
    return bind(held, next, List.of());
  }

  @Override
  public Binding bind(Binding last, Binding next, List<TableRecord> records) {
    if (!catalog.bind(last, next, records).equals(next)) {
      throw overtaken();
    }
    held = next;
    return next;
  }

  @Override
  public Map<TableName, TableRecord> tables() {
    return catalog.tables();
  }

  @Override
  public Map<TableName, TableRecord> write(List<TableRecord> records) {
    records.stream()
        .gather(Gatherers.windowFixed(TABLES_PER_RECORD))
        .forEachOrdered(some -> bind(held, held.with(held.history()), some));
    return tables();
  }

  @Override
  public List<GateHistory> gates() {
    return catalog.gates();
  }

  /** A command only shuts gates, which is safe in any catalog, but must not be lost. */
  @Override
  public boolean reviseGates(List<GateHistory> records) {
    boolean stood = catalog.reviseGates(records);
    confirm();
    return stood && gates().containsAll(records);
  }
}

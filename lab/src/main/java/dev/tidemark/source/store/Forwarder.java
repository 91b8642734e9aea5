package dev.tidemark.source.store;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.Passage;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.protocol.TableDefinition;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the store's log through the gates, and on to a listener. A transaction is passed on only
 * if it holds something for this pipeline.
 */
final class Forwarder implements LogHandler, AutoCloseable {
  private record Rows(Projection projection, @Nullable String refusal) {}

  private final String pipeline;
  private final LogGates gates;
  private final Map<Long, Rows> byVersion = new HashMap<>();

  /** What follows a definition waits for the commit, at which the gates are stored. */
  private final HeldEntries held;

  private @Nullable LogListener listener;
  private long revision;
  private long pos;
  private long txid;
  private long commitMicros;
  private boolean begun;
  private boolean defined;

  Forwarder(String pipeline, LogGates gates, Path spillDirectory) {
    held = new HeldEntries(spillDirectory);
    this.pipeline = pipeline;
    this.gates = gates;
  }

  Forwarder to(LogListener next) {
    listener = next;
    return this;
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    this.pos = pos;
    this.txid = txid;
    this.commitMicros = commitMicros;
    gates.begin(pos);
  }

  @Override
  public void change(TableDefinition table, @Nullable Slice before, @Nullable Slice after) {
    Rows rows = rows(table);
    if (rows.refusal != null) {
      Description refused = new Description.Refused(Projection.name(table), rows.refusal);
      pass(next -> next.altered(table.relation(), refused, true));
      return;
    }
    Slice oldRow = before == null ? null : rows.projection.apply(before);
    Slice newRow = after == null ? null : rows.projection.apply(after);
    pass(next -> next.change(table.relation(), rows.projection.shape().layout(), oldRow, newRow));
  }

  @Override
  public void defined(TableDefinition table, TableDefinition.Cause cause) {
    switch (cause) {
      case CREATED -> {
        var _ = define(table, Occasion.Logged.ARRIVAL);
      }
      case TRUNCATED -> pass(next -> next.truncate(table.relation()));
      case DROPPED -> pass(next -> next.altered(table.relation(), new Description.Dropped(), true));
      case ALTERED -> alter(table, Occasion.Logged.ALTERATION, null);
      case REWRITTEN -> throw new IllegalArgumentException("a rewrite comes with its fill");
    }
    forget(table);
  }

  @Override
  public void rewritten(TableDefinition table, @Nullable Slice fill) {
    List<Shape.Added> added =
        fill == null
            ? List.of()
            : List.of(new Shape.Added(table.columnIds().getLast(), fill.text()));
    alter(table, Occasion.Logged.ALTERATION, added);
    forget(table);
  }

  @Override
  public void message(String channel, Slice content) {
    if (channel.equals(pipeline)) {

      pass(next -> next.mark(content));
    } else if (channel.equals(LoggedEdit.channel(pipeline))) {
      LoggedEdit logged = LoggedEdit.decode(content);
      alter(logged.table(), logged.edit(), null);
    }
  }

  @Override
  public void commit() {
    // The store has no grants, so no change is refused.
    var _ = gates.commit();
    defined = false;
    held.drain(this::pass);
    if (begun) {
      pass(LogListener::commit);
      begun = false;
    }
  }

  @Override
  public void close() {
    held.close();
  }

  private void forget(TableDefinition table) {
    byVersion.values().removeIf(old -> old.projection.relation() == table.relation());
  }

  /**
   * {@code added} is null unless the rows were rewritten. An excluded column's fill goes no
   * further.
   */
  private void alter(TableDefinition table, Occasion occasion, @Nullable List<Shape.Added> added) {
    Passage passage = define(table, occasion);
    Shape shape = new Projection(table, passage.denied()).shape();
    List<Shape.Added> told =
        (added == null || passage.reshapes())
            ? null
            : added.stream().filter(column -> shape.placeOf(column.id()) >= 0).toList();
    Description now =
        passage.refusal() == null
            ? new Description.Usable(shape.withAdded(told))
            : new Description.Refused(Projection.name(table), passage.refusal());
    pass(next -> next.altered(table.relation(), now, added != null || passage.reshapes()));
  }

  private Passage define(TableDefinition table, Occasion occasion) {
    defined = true;
    return gates.define(Projection.columns(table), occasion);
  }

  private Rows rows(TableDefinition table) {
    if (revision != gates.revision()) {
      revision = gates.revision();
      byVersion.clear();
    }
    Rows rows = byVersion.get(table.version());
    if (rows == null) {
      Passage passage =
          gates.rows(table.relation(), Projection.name(table), Projection.columns(table).names());
      rows = new Rows(new Projection(table, passage.denied()), passage.refusal());
      byVersion.put(table.version(), rows);
    }
    return rows;
  }

  private void pass(Consumer<LogListener> entry) {
    if (defined) {
      entry.accept(held);
      return;
    }
    LogListener next = requireNonNull(listener);
    if (!begun) {
      begun = true;
      next.begin(pos, txid, commitMicros);
    }
    entry.accept(next);
  }
}

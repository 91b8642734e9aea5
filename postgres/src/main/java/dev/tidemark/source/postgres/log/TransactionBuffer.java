package dev.tidemark.source.postgres.log;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Selection;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds one transaction until its commit: in memory up to a limit, and then on disk.
 *
 * <pre>
 * event = kind: 1 byte | relation: 4 | layout: 4 | sized first | sized second
 * </pre>
 */
final class TransactionBuffer implements AutoCloseable {
  private static final int MEMORY_BYTES = 2 << 20;
  private static final int CHANGE = 0;
  private static final int TRUNCATE = 1;
  private static final int MARK = 2;
  private static final int ALTERATION = 3;
  private static final int REFUSAL = 4;
  private static final int SELECTION = 5;

  private final SourceOptions options;
  private final Relations relations;
  private final SpilledEvents spill;

  /** Nothing may be said of a table after its drop. */
  private final Set<Long> dropped = new HashSet<>();

  /** The tables whose changes in this transaction may hold a column that has no grant. */
  private final Map<Long, Description.Refused> ungranted = new HashMap<>();

  /**
   * The transaction's distinct selections. An event names one by its index, in place of a layout.
   */
  private final List<Selection> selections = new ArrayList<>();

  private final Map<Selection, Integer> selectionIndexes = new HashMap<>();

  /** That of the last change which was added, or during a delivery of the last one replayed. */
  private Selection selection = Selection.NONE;

  private ByteWriter events = new ByteWriter(0);
  private boolean begun;

  private record Refusal(TableName name, String reason) {}

  /** {@code relations} hears of each new definition when it is read, and once it has committed. */
  TransactionBuffer(Relations relations) {
    this.relations = relations;
    options = relations.options();
    spill = new SpilledEvents(options.spillDirectory());
  }

  void addChange(
      int relation, int layout, @Nullable Slice before, @Nullable Slice after, Selection selected) {
    if (!selected.equals(selection)) {
      selection = selected;
      int index = selectionIndexes.computeIfAbsent(selected, _ -> selections.size());
      if (index == selections.size()) {
        selections.add(selected);
      }
      add(SELECTION, 0, index, null, null);
    }
    add(CHANGE, relation, layout, before, after);
  }

  void addTruncate(int relation) {
    add(TRUNCATE, relation, 0, null, null);
  }

  void addMark(Slice mark) {
    add(MARK, 0, 0, mark, null);
  }

  void addAnnouncement(TriggerMessage announcement, Slice json) {
    List<DdlChange> alterations =
        announcement.alterations().stream().filter(one -> !one.isOfUnloggedArrival()).toList();
    relations.noteGrants(alterations);
    alterations.stream().filter(Relations::isDrop).forEach(one -> dropped.add(one.relation()));
    if (announcement.cause() != DdlChange.Cause.GRANTS) {
      relations.proposed(alterations);
      add(ALTERATION, 0, 0, json, null);
    }
  }

  void addLostGrants(LostGrants lost) {
    ungranted.putAll(lost.refusals(options.exclusions()));
  }

  void addRefusal(int relation, TableName name, String reason) {
    byte[] json = Definition.JSON.writeValueAsBytes(new Refusal(name, reason));
    add(REFUSAL, relation, 0, Slice.of(json), null);
  }

  /** Empties the buffer into the listener. Returns false, with no call, if nothing is left. */
  boolean deliver(LogListener target, long pos, long txid, long commitMicros) {
    LogListener listener = relations.watching(target);
    relations
        .settleGrants()
        .forEach((relation, why) -> {
          ungranted.put(relation, why);
          if (!dropped.contains(relation)) {
            addRefusal(relation.intValue(), why.name(), why.reason());
          }
        });
    dropped.clear();
    begun = false;
    selection = Selection.NONE;
    spill.drain(block -> replay(block, listener, pos, txid, commitMicros));
    replay(events.slice(), listener, pos, txid, commitMicros);
    events.setLength(0);
    ungranted.clear();
    selection = Selection.NONE;
    selections.clear();
    selectionIndexes.clear();
    if (begun) {
      listener.commit();
    }
    return begun;
  }

  @Override
  public void close() {
    spill.close();
  }

  private void add(
      int kind, int relation, int layout, @Nullable Slice first, @Nullable Slice second) {
    events.reserve(
        32 + (first == null ? 0 : first.length()) + (second == null ? 0 : second.length()));
    events.writeByte(kind);
    events.writeInt(relation);
    events.writeInt(layout);
    events.writeSized(first);
    events.writeSized(second);
    if (events.length() > 2 * MEMORY_BYTES) {
      spill.append(events.slice());
      events = new ByteWriter(0);
    } else if (events.length() > MEMORY_BYTES) {
      spill.append(events.slice());
      events.setLength(0);
    }
  }

  private void replay(Slice block, LogListener listener, long pos, long txid, long commitMicros) {
    ByteReader in = new ByteReader(block);
    while (in.hasMore()) {
      int kind = in.readByte();
      long relation = Integer.toUnsignedLong(in.readInt());
      int layout = in.readInt();
      Slice first = in.readSized();
      Slice second = in.readSized();
      if (!begun) {
        begun = true;
        listener.begin(pos, txid, commitMicros);
      }
      switch (kind) {
        case CHANGE -> {
          Description.Refused refused = ungranted.isEmpty() ? null : ungranted.get(relation);
          if (refused == null) {
            listener.change(relation, layout, first, second, selection);
          } else {
            // It takes the change's place, as every relay must count the same entries.
            listener.altered(relation, refused, true);
          }
        }
        case SELECTION -> selection = selections.get(layout);
        case TRUNCATE -> listener.truncate(relation);
        case MARK -> listener.mark(requireNonNull(first));
        case ALTERATION -> {
          for (DdlChange alteration : TriggerMessage.parse(requireNonNull(first)).alterations()) {
            relations.committed(alteration);
            alteration.deliver(listener, options);
          }
        }
        default -> {
          Refusal refusal = Definition.JSON.readValue(requireNonNull(first).text(), Refusal.class);
          listener.altered(
              relation, new Description.Refused(refusal.name(), refusal.reason()), true);
        }
      }
    }
  }
}

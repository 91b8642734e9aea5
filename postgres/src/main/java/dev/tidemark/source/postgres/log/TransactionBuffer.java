package dev.tidemark.source.postgres.log;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.HeldEvents;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.Passage;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Holds one transaction until its commit. */
final class TransactionBuffer implements AutoCloseable {

  private static final int CHANGE = 0;
  private static final int TRUNCATE = 1;
  private static final int MARK = 2;
  private static final int ALTERATION = 3;
  private static final int REFUSAL = 4;
  private static final int PIECE = 5;
  private static final int WITHHOLDING = 6;
  private static final int MISSED = 7;
  private static final int REGRANT = 8;
  private static final int ADDRESS = 9;

  private final SourceOptions options;
  private final Relations relations;
  private final LogGates gates;
  private final RightsWatch rights;
  private final HeldEvents events;
  private final Regrants regrants;

  /** Nothing may be said of a table after its drop. */
  private final Set<Long> dropped = new HashSet<>();

  private final Map<Long, Occasion.Edit> edits = new HashMap<>();

  /** What the gates have said of each definition that is yet to be delivered. */
  private final Deque<Passage> passages = new ArrayDeque<>();

  /** The same for each table of a {@link Regrants} message; empty if it is ignored. */
  private final Deque<Optional<Regrant>> regranted = new ArrayDeque<>();

  /** The tables whose changes in this transaction may hold a column that has no grant. */
  private Map<Long, LogGates.Refusal> ungranted = Map.of();

  /** The tables that this transaction leaves in a schema which Tidemark's role may not use. */
  private final Set<Long> shutOut = new HashSet<>();

  /** The tables that this transaction has begun to log, as it last described them. */
  private final Map<Long, Definition> arrived = new HashMap<>();

  /** Those whose arrivals were logged while others could still write to them unlogged. */
  private final Set<Long> late = new HashSet<>();

  /** The partitions that this transaction has put under an excluded table, and has not freed. */
  private final Set<Long> withheld = new HashSet<>();

  /** The dropped tables that Tidemark's role could read whole, whatever else was revoked. */
  private final Set<Long> vouched = new HashSet<>();

  /**
   * The hashes of the memberships by which this transaction's triggers judged the role's rights.
   */
  private final Set<Integer> memberships = new HashSet<>();

  private boolean begun;

  /** Of the change that is delivered next. */
  private long address;

  private record PieceOf(TableName table, Blob blob) {}

  private record Regrant(DdlChange arrival, Passage passage) {}

  private record Refusal(TableName name, String reason) {}

  TransactionBuffer(
      Relations relations, LogGates gates, RightsWatch rights, SourceOptions options) {
    this.rights = rights;
    regrants = new Regrants(gates);
    this.relations = relations;
    this.gates = gates;
    this.options = options;
    events = new HeldEvents(options.spillDirectory());
  }

  /** Where the log has the change that follows. */
  void addAddress(long pos) {
    events.add(ADDRESS, pos, 0, null, null);
  }

  void addChange(int relation, int layout, @Nullable Slice before, @Nullable Slice after) {
    add(CHANGE, relation, layout, before, after);
  }

  /** It is stored only at the commit, which may yet refuse its change. */
  void addPiece(int relation, Blob.Piece piece) {
    PieceOf whose = new PieceOf(piece.table(), piece.blob());
    add(
        PIECE,
        relation,
        piece.index(),
        Slice.of(Definition.JSON.writeValueAsBytes(whose)),
        piece.bytes());
  }

  void addTruncate(int relation) {
    add(TRUNCATE, relation, 0, null, null);
  }

  void addMark(Slice mark) {
    add(MARK, 0, 0, mark, null);
  }

  void addAnnouncement(TriggerMessage announcement, Slice json, long txid) {
    addMemberships(announcement.memberships());
    Objects.requireNonNullElse(announcement.born(), List.<Long>of()).forEach(gates::wasBorn);
    boolean delivered = announcement.cause() != DdlChange.Cause.GRANTS;
    for (DdlChange change : announcement.alterations()) {
      Passage passage = relations.announced(change, edits.remove(change.relation()));
      regrants.described(change, announcement, passage.denied(), txid);
      if (delivered) {
        passages.add(passage);
      }
      if (change.isDrop()) {
        dropped.add(change.relation());
      }
      Definition now = change.definition();
      if (now != null) {
        var _ = now.closed() ? shutOut.add(change.relation()) : shutOut.remove(change.relation());
        if (arrived.containsKey(change.relation())
            || (change.isArrival() && change.cause() != DdlChange.Cause.RENAMED)) {
          arrived.put(change.relation(), now);
        }
      }
    }
    if (delivered) {
      add(ALTERATION, 0, 0, json, null);
    }
  }

  /** A table whose rows have been refused for want of a right arrives again. */
  void addRegrants(Slice json, long pos, long txid) {
    Regrants.Message message = Regrants.Message.parse(json);
    addMemberships(message.tables().memberships());
    Token snapshot = message.token();
    for (DdlChange arrival : message.arrivals()) {
      regranted.add(
          regrants
              .atCommit(arrival, message, pos, snapshot, txid)
              .flatMap(now -> reopen(now.arrival(), now.pos())));
      add(REGRANT, 0, 0, null, null);
    }
  }

  private Optional<Regrant> reopen(DdlChange arrival, long pos) {
    return gates
        .regrant(arrival.relation(), pos)
        .map(why -> relations.announced(arrival, why instanceof Occasion.Edit edit ? edit : null))
        .map(passage -> new Regrant(arrival, passage));
  }

  /** Their tables' definitions follow. */
  void addEdits(Slice json) {
    for (Occasion.Edit edit : Payloads.parse(json, Occasion.Edit[].class)) {
      edits.put(edit.relation(), edit);
    }
  }

  /** Tables that had a selected name before the arrivals that follow. */
  void addKnown(Slice json) {
    for (long relation : Payloads.parse(json, long[].class)) {
      gates.wasSelected(relation);
    }
  }

  /** Partitions that a table above them kept out until the arrivals that follow. */
  void addFreed(Slice json) {
    for (long relation : Payloads.parse(json, long[].class)) {
      gates.wasLeftOut(relation);
    }
  }

  void addLate(Slice json) {
    late.addAll(Payloads.ids(json));
  }

  /** Their changes from here on pass only if they are released before the commit. */
  void addWithheld(Slice json) {
    withheld.addAll(Payloads.names(json).keySet());
    add(WITHHOLDING, 0, 0, json, null);
  }

  void addReleased(Slice json) {
    Payloads.ids(json).forEach(withheld::remove);
  }

  /** Tables that lose a name under which they may never have been announced. */
  void addMissed(Slice json) {
    if (!Payloads.names(json).isEmpty()) {
      add(MISSED, 0, 0, json, null);
    }
  }

  void addMemberships(@Nullable Integer hash) {
    if (hash != null) {
      memberships.add(hash);
    }
  }

  void addRevocation() {
    gates.revoked(relation -> !vouched.contains(relation));
  }

  void addVouched(Slice json) {
    vouched.addAll(Payloads.ids(json));
  }

  void addRefusal(int relation, TableName name, String reason) {
    byte[] json = Definition.JSON.writeValueAsBytes(new Refusal(name, reason));
    add(REFUSAL, relation, 0, Slice.of(json), null);
  }

  /** Empties the buffer into the listener. Returns false, with no call, if nothing is left. */
  boolean deliver(LogListener listener, long pos, long txid, long commitMicros) {
    withheld.forEach(partition -> regrants.withdrawn(partition, txid));
    regrants.commit(txid);
    ungranted =
        shutOut.isEmpty() && arrived.isEmpty() && withheld.isEmpty()
            ? gates.commit()
            : new TreeMap<>(gates.commit());
    arrived.forEach((relation, last) -> {
      if ((!last.published() || withheld.contains(relation)) && !last.parents().isEmpty()) {
        // It may be part of an excluded table, outside which no commit has shown it.
        ungranted.putIfAbsent(relation, leftOut(last.name()));
      }
    });
    arrived.clear();
    ungranted.forEach((relation, why) -> {
      if (why.lasts() && !dropped.contains(relation)) {
        addRefusal(relation.intValue(), why.name(), why.reason());
      }
    });
    edits.clear();
    dropped.clear();
    begun = false;

    events.drain((kind, relation, layout, first, second) -> {
      if (!begun) {
        begun = true;
        listener.begin(pos, txid, commitMicros);
      }
      replay(listener, kind, relation, layout, first, second);
    });
    shutOut.clear();
    late.clear();
    vouched.clear();
    withheld.clear();

    if (begun) {
      listener.commit();
    }
    memberships.forEach(hash -> rights.judge(hash, txid));
    memberships.clear();
    return begun;
  }

  @Override
  public void close() {
    events.close();
  }

  private static LogGates.Refusal leftOut(TableName partition) {
    return new LogGates.Refusal(
        partition, partition + " is a partition that is not captured; run tidemark check", false);
  }

  private void add(
      int kind, int relation, int layout, @Nullable Slice first, @Nullable Slice second) {
    events.add(kind, Integer.toUnsignedLong(relation), layout, first, second);
  }

  private void replay(
      LogListener listener,
      int kind,
      long relation,
      int layout,
      @Nullable Slice first,
      @Nullable Slice second) {
    switch (kind) {
      case ADDRESS -> address = relation;
      case CHANGE -> {
        LogGates.Refusal refused = ungranted.isEmpty() ? null : ungranted.get(relation);
        if (refused == null) {
          listener.change(relation, layout, first, second, address);
        } else {
          // It takes the change's place, as every relay must count the same entries.
          listener.altered(
              relation, new Description.Refused(refused.name(), refused.reason()), true);
        }
      }

      case PIECE -> {
        if (!ungranted.containsKey(relation)) {
          PieceOf whose = Definition.JSON.readValue(requireNonNull(first).text(), PieceOf.class);
          options
              .blobs()
              .accept(new Blob.Piece(whose.table(), whose.blob(), layout, requireNonNull(second)));
        }
      }
      case WITHHOLDING ->
          Payloads.names(requireNonNull(first))
              .forEach((partition, name) -> {
                if (withheld.contains(partition)) {
                  LogGates.Refusal why = ungranted.computeIfAbsent(partition, _ -> leftOut(name));
                  listener.altered(partition, new Description.Refused(name, why.reason()), true);
                }
              });
      case REGRANT ->
          regranted
              .remove()
              .ifPresentOrElse(
                  one -> one.arrival().deliver(listener, one.passage(), options), listener::skip);
      case MISSED -> listener.missed(Payloads.names(requireNonNull(first)));
      case TRUNCATE -> listener.truncate(relation);
      case MARK -> listener.mark(requireNonNull(first));
      case ALTERATION -> {
        for (DdlChange alteration : TriggerMessage.parse(requireNonNull(first)).alterations()) {
          DdlChange told = late.contains(alteration.relation()) ? alteration.late() : alteration;
          // A new column's default is a value of every row, so it is refused with the changes.
          (ungranted.containsKey(told.relation()) ? told.withoutValues() : told)
              .deliver(listener, passages.remove(), options);
          Definition now = alteration.definition();
          if (now != null && now.closed() && shutOut.contains(alteration.relation())) {
            // Its changes up to here are owed, and those that follow are not the role's to read.
            String reason =
                now.name()
                    + " is in a schema that Tidemark's role may not use; grant it USAGE on that";
            ungranted.putIfAbsent(
                alteration.relation(), new LogGates.Refusal(now.name(), reason, true));
          }
        }
      }
      default -> {
        Refusal refusal = Definition.JSON.readValue(requireNonNull(first).text(), Refusal.class);
        listener.altered(relation, new Description.Refused(refusal.name(), refusal.reason()), true);
      }
    }
  }
}

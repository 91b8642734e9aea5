package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.row.Digest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that is kept of a table that was dropped. A later table of the same name goes on from here,
 * so that no id is used twice.
 *
 * @param relations those that had the name, none of which exists any more
 * @param seqs by lane, the last that was used, as are {@code earlySeqs}
 * @param leavesRows whether consumers may still hold rows of it
 * @param kept how the lanes that leave or owe rows have counted them
 */
public record Tombstone(
    Placement placement,
    List<Long> relations,
    List<Long> seqs,
    List<Long> earlySeqs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean leavesRows,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Kept> kept) {

  /**
   * The lane's records from {@code firstSeq} to {@code seq} add up to {@code digest}.
   *
   * @param owed whether a lost history has made them a debt. Otherwise they stay, and in a debezium
   *     topic they close the name.
   */
  public record Kept(
      int lane,
      long firstSeq,
      long seq,
      Digest digest,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean owed) {
    /** For rows that stay. */
    public Kept(int lane, long firstSeq, long seq, Digest digest) {
      this(lane, firstSeq, seq, digest, false);
    }
  }

  /** One that has used no seq. */
  public static Tombstone of(Placement placement, List<Long> relations) {
    List<Long> zeros = placement.shards().stream().map(_ -> 0L).toList();
    return new Tombstone(placement, relations, zeros, zeros, false, List.of());
  }

  /** One from which every lane goes on at this seq, with a fresh copy. */
  static Tombstone base(Placement placement, long seq) {
    return base(placement, seq, true);
  }

  private static Tombstone base(Placement placement, long seq, boolean leavesRows) {
    List<Long> seqs = Collections.nCopies(placement.lanes(), seq);
    return new Tombstone(placement, List.of(), seqs, seqs, leavesRows, List.of());
  }

  Tombstone in(Placement other) {
    return new Tombstone(other, relations, seqs, earlySeqs, leavesRows, kept);
  }

  /** As this, with one lane's seqs raised to these, and its rows counted if it leaves any. */
  public Tombstone raised(int lane, long seq, long earlySeq, boolean rows) {
    return lane >= seqs.size()
        ? this
        : new Tombstone(
            placement,
            relations,
            raised(seqs, lane, seq),
            raised(earlySeqs, lane, earlySeq),
            leavesRows || rows,
            kept.stream().filter(own -> own.lane() != lane || own.seq() >= seq).toList());
  }

  /**
   * As this, with these rows, unless their lane has gone further or is counted already. A debt can
   * be forgiven, so rows that stay replace those that were owed.
   */
  public Tombstone keeping(Kept rows) {
    if (rows.lane() >= seqs.size()
        || rows.seq() != seqs.get(rows.lane())
        || keptIn(rows.lane()).filter(known -> rows.owed() || !known.owed()).isPresent()) {
      return this;
    }
    List<Kept> all =
        Stream.concat(kept.stream().filter(own -> own.lane() != rows.lane()), Stream.of(rows))
            .sorted(Comparator.comparingInt(Kept::lane))
            .toList();
    return new Tombstone(placement, relations, seqs, earlySeqs, leavesRows, all);
  }

  public Optional<Kept> keptIn(int lane) {
    return kept.stream().filter(rows -> rows.lane() == lane).findFirst();
  }

  /**
   * The rows that stay in its topic unless a lane owes them. A debt that no lane has any more was
   * forgiven, and may have been of no rows at all.
   */
  public List<Kept> leftRows() {
    return kept.stream().filter(rows -> !rows.owed() || leavesRows).toList();
  }

  public Optional<Kept> leftIn(int lane) {
    return leftRows().stream().filter(rows -> rows.lane() == lane).findFirst();
  }

  public Tombstone withRelations(List<Long> others) {
    return new Tombstone(placement, others, seqs, earlySeqs, leavesRows, kept);
  }

  /** For a namesake's mark. Below the base, its seqs may be from before a loss. */
  public Tombstone above(long epochsBase, boolean mayLeaveRows) {
    long seqBase = placement.baseAfter(epochsBase);
    if (seqs.stream().allMatch(seq -> seq >= seqBase)) {
      return this;
    }
    Tombstone lifted = and(base(placement, seqBase, mayLeaveRows));
    for (Kept rows : leftRows()) {
      // Those rows can no longer be counted, but they still close the name.
      lifted = lifted.keeping(new Kept(rows.lane(), seqBase + 1, seqBase, Digest.EMPTY));
    }
    return lifted;
  }

  /** Whether the table has written to its topic. */
  public boolean hasOutput() {
    return seqs.stream().anyMatch(seq -> seq > 0);
  }

  /** What this and another for the same name say together, in whichever order they were written. */
  public Tombstone and(Tombstone other) {
    if (placement.version() != other.placement.version()) {
      return placement.version() > other.placement.version() ? this : other;
    }
    Tombstone both =
        new Tombstone(
            placement,
            Stream.concat(relations.stream(), other.relations.stream()).distinct().toList(),
            seqs,
            earlySeqs,
            leavesRows,
            kept);
    for (int lane = 0; lane < other.seqs.size(); lane++) {
      both = both.raised(lane, other.seqs.get(lane), other.earlySeqs.get(lane), other.leavesRows);
    }
    for (Kept rows : other.kept) {
      both = both.keeping(rows);
    }
    return both;
  }

  private static List<Long> raised(List<Long> values, int lane, long least) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> index == lane ? Math.max(values.get(index), least) : values.get(index))
        .toList();
  }
}

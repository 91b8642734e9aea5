package dev.tidemark.model.table;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that is kept of a table that was dropped and whose output adds up to nothing. A later table
 * of the same name goes on from here, so that no id is used twice.
 *
 * @param relations those that had the name, none of which exists any more
 * @param seqs by lane, the last that was used, as are {@code earlySeqs}
 */
public record Tombstone(
    Placement placement, List<Long> relations, List<Long> seqs, List<Long> earlySeqs) {

  /** One that has used no seq. */
  public static Tombstone of(Placement placement, List<Long> relations) {
    List<Long> zeros = placement.shards().stream().map(_ -> 0L).toList();
    return new Tombstone(placement, relations, zeros, zeros);
  }

  /** As this, with one lane's seqs raised to these. */
  public Tombstone raised(int lane, long seq, long earlySeq) {
    return lane >= seqs.size()
        ? this
        : new Tombstone(
            placement, relations, raised(seqs, lane, seq), raised(earlySeqs, lane, earlySeq));
  }

  /** What this and another for the same name say together, in whichever order they were written. */
  public Tombstone and(Tombstone other) {
    Tombstone both =
        new Tombstone(
            placement,
            Stream.concat(relations.stream(), other.relations.stream()).distinct().toList(),
            seqs,
            earlySeqs);
    for (int lane = 0; lane < other.seqs.size(); lane++) {
      both = both.raised(lane, other.seqs.get(lane), other.earlySeqs.get(lane));
    }
    return both;
  }

  private static List<Long> raised(List<Long> values, int lane, long least) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> index == lane ? Math.max(values.get(index), least) : values.get(index))
        .toList();
  }
}

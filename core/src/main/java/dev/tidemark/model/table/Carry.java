package dev.tidemark.model.table;

import dev.tidemark.model.row.Digest;
import java.util.List;

/**
 * What a table's digest is above its lanes' checksums. Each record changes both alike, so it holds
 * until a lane is altered or emptied again. Only {@code verify} uses it.
 *
 * @param lanes as they stood when it was found
 * @param trustedPos zero if the whole topic has proved it. Else it was taken from the source there.
 */
public record Carry(List<Basis> lanes, Digest digest, long trustedPos) {
  /** A lane's rows have undergone so many alterations since its first seq. */
  public record Basis(long firstSeq, int alterations) {}
}

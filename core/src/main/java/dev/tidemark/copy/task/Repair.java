package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.row.Digest;
import java.util.List;

/**
 * The earlier output that a read must subtract.
 *
 * @param digest what all of {@code lanes} add up to
 * @param retracting whether to take the source table as empty
 * @param abandoned whether to take each key's last record, however many are missing, in which case
 *     the digest means nothing
 */
public record Repair(
    List<Records> lanes,
    Digest digest,
    boolean retracting,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean abandoned) {
  public Repair(List<Records> lanes, Digest digest, boolean retracting) {
    this(lanes, digest, retracting, false);
  }

  /** For one lane's retraction. */
  public Repair abandonedFrom(long seq) {
    List<Records> all =
        lanes.stream().map(own -> new Records(own.lane(), seq, own.lastSeq(), own.last())).toList();
    return new Repair(all, digest, retracting, true);
  }

  /**
   * A lane's records, with both ends included. No others may follow those that are {@code last}.
   */
  public record Records(int lane, long firstSeq, long lastSeq, boolean last) {
    /** One of {@code parts} runs of seq that together make up these records. */
    public Records part(int part, int parts) {
      long count = lastSeq - firstSeq + 1;
      return new Records(
          lane,
          firstSeq + count * part / parts,
          firstSeq + count * (part + 1) / parts - 1,
          last && part == parts - 1);
    }
  }
}

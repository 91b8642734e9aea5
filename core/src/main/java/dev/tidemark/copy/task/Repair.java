package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The earlier output that a read must subtract.
 *
 * @param digest what all of {@code lanes} add up to
 * @param retracting whether to take the source table as empty
 * @param abandoned null unless each key's last record is to be taken, however many are missing, in
 *     which case the digest means nothing
 */
public record Repair(
    List<Records> lanes,
    Digest digest,
    boolean retracting,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Abandoned abandoned) {

  /**
   * The records that a fresh copy has given up.
   *
   * @param neededSeq consumers hold rows of the records from this one on, so the topic must reach
   *     back to it. Zero if they hold none, null if that is not known, and {@link #UNREPORTED} if
   *     they hold only those of any records that follow the last report.
   * @param partial whether Kafka may have lost later ones, whose keys consumers can still hold
   * @param reportedSeq that of the last record that a report has counted, which must be there; or
   *     zero
   */
  public record Abandoned(
      long fromSeq,
      @Nullable Long neededSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean partial,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long reportedSeq) {
    public static final long UNREPORTED = Long.MAX_VALUE;

    /** Consumers held no row at {@code seq}, which a report has counted from {@code firstSeq}. */
    public static Abandoned afterNoRows(long fromSeq, long firstSeq, long seq) {
      return new Abandoned(fromSeq, UNREPORTED, false, seq < firstSeq ? 0 : seq);
    }

    /** The first seq of the records that can follow the last report. */
    public long firstUnreportedSeq() {
      return Math.max(fromSeq, reportedSeq + 1);
    }

    public Abandoned notBelow(long seq) {
      boolean needsLess = neededSeq != null && neededSeq != 0 && neededSeq < seq;
      return new Abandoned(
          Math.max(fromSeq, seq),
          needsLess ? (Long) UNREPORTED : neededSeq,
          partial,
          reportedSeq < seq ? 0 : reportedSeq);
    }

    public Abandoned needingNone() {
      return new Abandoned(fromSeq, 0L, false, 0);
    }

    /** Whether they call for no delete, as their table has no key and consumers hold no row. */
    public boolean spares(Capture table) {
      return equals(needingNone())
          && table.settings().format().hasKeyedSinks()
          && table.shape().key().isEmpty();
    }

    public Abandoned orPartial(boolean lost) {
      return new Abandoned(fromSeq, neededSeq, partial || lost, reportedSeq);
    }
  }

  /** A lane's rows have undergone so many alterations since its first seq. */
  public record Altered(long firstSeq, int alterations) {}

  /** For one lane's retraction. */
  public Repair of(Abandoned records) {
    List<Records> all =
        lanes.stream()
            .map(own -> new Records(own.lane(), records.fromSeq(), own.lastSeq(), own.last()))
            .toList();
    return new Repair(all, digest, retracting, records);
  }

  /**
   * A lane's records, with both ends included. No others may follow those that are {@code last}.
   */
  public record Records(
      int lane,
      long firstSeq,
      long lastSeq,
      boolean last,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Altered altered) {
    /** For a lane whose rows have not been altered. */
    public Records(int lane, long firstSeq, long lastSeq, boolean last) {
      this(lane, firstSeq, lastSeq, last, null);
    }

    /** Those from this seq on. */
    public Records from(long seq) {
      return new Records(lane, seq, lastSeq, last, altered);
    }

    /** One of {@code parts} runs of seq that together make up these records. */
    public Records part(int part, int parts) {
      long count = lastSeq - firstSeq + 1;
      return new Records(
          lane,
          firstSeq + count * part / parts,
          firstSeq + count * (part + 1) / parts - 1,
          last && part == parts - 1,
          altered);
    }
  }
}

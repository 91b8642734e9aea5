package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The earlier output that a read must subtract.
 *
 * @param digest what all of {@code lanes} add up to
 * @param retracting whether to take the source table as empty
 * @param abandoned null unless each key's last record is to be taken, however many are missing, in
 *     which case the digest means nothing
 * @param mayMatch whether the records need not be read if the table has this digest
 */
public record Repair(
    List<Records> lanes,
    Digest digest,
    boolean retracting,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Abandoned abandoned,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mayMatch) {

  private static final long BATCH_RECORDS = 20_000;

  /** For records that must be read. */
  public Repair(
      List<Records> lanes, Digest digest, boolean retracting, @Nullable Abandoned abandoned) {
    this(lanes, digest, retracting, abandoned, false);
  }

  /** Whether a table with this digest has nothing to correct. */
  public boolean matches(Digest table) {
    return mayMatch && digest.equals(table);
  }

  /** Reading a longer history back would keep the rest of a batch waiting. */
  public boolean fitsBatch() {
    return lanes.stream().mapToLong(Records::count).sum() < BATCH_RECORDS;
  }

  /** For a table that is known not to match. */
  public Repair differing() {
    return new Repair(lanes, digest, retracting, abandoned);
  }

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

    /** The first of them, if there is any. */
    public Records onlyFirst() {
      return new Records(lane, firstSeq, Math.min(firstSeq, lastSeq), false, altered);
    }

    /**
     * One of {@code parts} equal shares of the lanes' records, laid end to end so that there are
     * few cuts. A lane with no records goes to the share in which it would begin.
     */
    public static List<Records> part(List<Records> lanes, int part, int parts) {
      long total = lanes.stream().mapToLong(Records::count).sum();
      long from = total * part / parts;
      long to = part == parts - 1 ? Long.MAX_VALUE : total * (part + 1) / parts;
      List<Records> share = new ArrayList<>();
      long start = 0;
      for (Records own : lanes) {
        long first = Math.max(from, start) - start;
        long end = Math.min(to - start, own.count());
        if (first < end || (own.count() == 0 && from <= start && start < to)) {
          long lastSeq = own.firstSeq + end - 1;
          boolean last = own.last && end == own.count();
          share.add(new Records(own.lane, own.firstSeq + first, lastSeq, last, own.altered));
        }
        start += own.count();
      }
      return share;
    }

    private long count() {
      return lastSeq - firstSeq + 1;
    }
  }
}

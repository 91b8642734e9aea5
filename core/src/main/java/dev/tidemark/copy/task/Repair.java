package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.stream.Stream;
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
   * @param earlier the records whose rows the table had left in the topic before it came back
   */
  public record Abandoned(
      long fromSeq,
      @Nullable Long neededSeq,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean partial,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long reportedSeq,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Stretch> earlier) {
    public static final long UNREPORTED = Long.MAX_VALUE;

    public Abandoned(long fromSeq, @Nullable Long neededSeq, boolean partial, long reportedSeq) {
      this(fromSeq, neededSeq, partial, reportedSeq, List.of());
    }

    public Abandoned and(List<Stretch> more) {
      return new Abandoned(
          fromSeq,
          neededSeq,
          partial,
          reportedSeq,
          Stream.concat(earlier.stream(), more.stream()).toList());
    }

    public Abandoned notBelow(long seq) {
      boolean needsLess = neededSeq != null && neededSeq != 0 && neededSeq < seq;
      return new Abandoned(
          Math.max(fromSeq, seq),
          needsLess ? (Long) UNREPORTED : neededSeq,
          partial,
          reportedSeq < seq ? 0 : reportedSeq,
          earlier);
    }

    public Abandoned needingNone() {
      return new Abandoned(fromSeq, 0L, false, 0);
    }

    public Abandoned orPartial(boolean lost) {
      return new Abandoned(fromSeq, neededSeq, partial || lost, reportedSeq, earlier);
    }
  }

  /**
   * A name's records in one partition, with both ends included.
   *
   * @param leftPos no other leaf has been started in the range of their keys below this position
   */
  public record Stretch(TableName table, long firstSeq, long lastSeq, long leftPos) {}

  /** For one lane's retraction. */
  public Repair of(Abandoned records) {
    List<Records> all =
        lanes.stream()
            .map(own -> new Records(own.lane(), records.fromSeq(), own.lastSeq(), own.last()))
            .toList();
    return new Repair(all, digest, retracting, records);
  }

  /** For one lane's retraction that spares some rows. */
  public Repair keeping(long keptSeq) {
    List<Records> all =
        lanes.stream()
            .map(own -> new Records(own.lane(), own.firstSeq(), own.lastSeq(), own.last(), keptSeq))
            .toList();
    return new Repair(all, digest, retracting, abandoned);
  }

  /**
   * A lane's records, with both ends included. No others may follow those that are {@code last}.
   *
   * @param keptSeq the rows that records from this one on have brought are to stay; zero if none
   *     are
   */
  public record Records(
      int lane,
      long firstSeq,
      long lastSeq,
      boolean last,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long keptSeq) {
    public Records(int lane, long firstSeq, long lastSeq, boolean last) {
      this(lane, firstSeq, lastSeq, last, 0);
    }

    public boolean keeps(long seq) {
      return keptSeq != 0 && seq >= keptSeq;
    }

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

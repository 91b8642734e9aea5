package dev.tidemark.follow.journal;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history is lost, and what depends on it stands still until {@code tidemark new-epoch}.
 *
 * @param shards those that have lost their own history; empty if the whole pipeline has
 * @param unproved present if nothing is known to be lost, so that an operator may accept a gap
 */
public record Halt(String reason, List<Integer> shards, @Nullable Unproved unproved) {
  /** The one that is recorded nowhere, as it would be in the catalog. */
  public static final Halt LOST_CATALOG = ofAll("Kafka has lost records of the catalog");

  /** The reason that casts doubt on the tables' topics too. */
  public static final String WENT_BACK =
      "Kafka has lost the end of the journal, or has been restored";

  /** So does this, unless an operator knows better. */
  public static final String MAY_HAVE_GONE_BACK =
      "the source's slot is gone, and nothing shows that Kafka still has all that was captured";

  /** The source is known to share the journal's log only up to {@code provedPos}. */
  public record Unproved(long provedPos) {}

  public static Halt ofAll(String reason) {
    return new Halt(reason, List.of(), null);
  }

  public static Halt of(int shard, String reason) {
    return new Halt(reason, List.of(shard), null);
  }

  public boolean isOfAll() {
    return shards.isEmpty();
  }

  public boolean covers(int shard) {
    return isOfAll() || shards.contains(shard);
  }

  /** A gap would not make up for a shard's loss, so two halts together never offer one. */
  public Halt and(Halt later) {
    boolean wentBack = reason.equals(WENT_BACK) || later.reason.equals(WENT_BACK);
    if (isOfAll() || later.isOfAll()) {
      return equals(later) ? this : ofAll(wentBack ? WENT_BACK : isOfAll() ? reason : later.reason);
    }
    List<Integer> both =
        Stream.concat(shards.stream(), later.shards.stream()).distinct().sorted().toList();
    return new Halt(wentBack ? WENT_BACK : reason, both, null);
  }

  /** The reason and the remedy, for an operator. */
  public String sentence() {
    String what =
        isOfAll()
            ? "the pipeline has"
            : shards.size() == 1
                ? "shard " + shards.getFirst() + " has"
                : "shards " + shards + " have";
    return "%s stopped, as %s; run tidemark new-epoch%s"
        .formatted(
            what,
            reason,
            unproved == null
                ? ""
                : ", with --accept-gap if neither the source nor Kafka has been restored");
  }
}

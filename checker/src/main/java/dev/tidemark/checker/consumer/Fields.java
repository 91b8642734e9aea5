package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Digest;
import dev.tidemark.checker.evidence.Emptying;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A record's fields as any format names them, and the rules that tie them together. */
final class Fields {
  private static final Set<String> OTHER_ORIGINS = Set.of("boundary", "repair", "detached");

  long seq;
  long pos;
  String op = "";
  long count;
  Images.Image before = Images.Image.NONE;
  Images.Image after = Images.Image.NONE;
  long txid;
  long commitMicros;
  @Nullable String origin;
  boolean last;
  boolean exact;

  Received toReceived() {
    boolean hasBefore = before.identity() != RowIdentity.NONE;
    boolean hasAfter = after.identity() != RowIdentity.NONE;
    boolean fits =
        switch (op) {
          case "read", "insert" -> !hasBefore && hasAfter;
          case "update" -> hasBefore && hasAfter;
          case "delete" -> hasBefore && !hasAfter;
          case "truncate", "alter" -> !hasBefore && !hasAfter;
          default -> false;
        };
    Malformed.unless(fits, "its op does not fit its images");
    boolean alters = op.equals("alter");
    Malformed.unless(count > 0 || alters || op.equals("truncate"), "its count is not positive");
    Malformed.unless(count == 0 || !alters, "it alters, and has a count");
    Emptying emptying = Emptying.ofOrigin(origin);
    Malformed.unless(
        origin == null || emptying != Emptying.NONE || OTHER_ORIGINS.contains(origin),
        "its origin is unknown");
    Malformed.unless(emptying == Emptying.NONE || !hasAfter, "it empties a lane, and adds a row");
    boolean business =
        (origin == null || origin.equals("detached"))
            && !op.equals("read")
            && (hasBefore || hasAfter);
    Malformed.unless(!business || (txid != 0 && commitMicros != 0), "it lacks txid or ts");
    long commit = business ? RowIdentity.commit(txid, commitMicros) : 0;
    Digest digest = after.digest().plus(before.digest(), -1);
    return new Received(
        seq,
        pos,
        op.equals("truncate") ? 1 : count,
        before.identity(),
        after.identity(),
        commit,
        digest,
        op.equals("read"),
        last,
        exact,
        emptying);
  }
}

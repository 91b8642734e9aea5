package dev.tidemark.store.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client can ask, apart from transactions, which have a binary form. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "request")
public sealed interface Request {
  /** Answers the greeting. {@code proof} is {@link Wire#proof}. */
  record Login(String owner, String proof) implements Request {}

  /** A request that only the primary answers. */
  sealed interface ForPrimary extends Request {}

  record ListTables() implements ForPrimary {}

  /** The current definitions of these relations. */
  record Describe(List<Long> relations) implements ForPrimary {}

  /** Every definition that the retained log may refer to. */
  record History() implements ForPrimary {}

  /** What a read of the relation, or of any if that is zero, would see now. */
  record Look(long relation) implements ForPrimary {}

  /** Takes the connection's open transaction one step on. */
  record Advance(Step step) implements ForPrimary {}

  /** {@code LOG} makes it durable but leaves it invisible until {@code FINISH}. */
  enum Step {
    LOG,
    FINISH,
    ROLL_BACK
  }

  record Status() implements ForPrimary {}

  /** Answered by the log's next bytes, which are none if the wait runs out. */
  record ReadLog(long from, int waitMillis) implements ForPrimary {}

  record ExpireLog() implements ForPrimary {}

  /** Makes the cursor if it is missing. With {@code take}, ends its holder's connection. */
  record OpenCursor(String name, boolean take) implements ForPrimary {}

  /** Moves on the cursor that this connection took. */
  record Confirm(long pos) implements ForPrimary {}

  record DropCursor(String name) implements ForPrimary {}

  /** Asked by a replica: every stored entry, then the checkpoint that they belong to. */
  record CopyAll() implements ForPrimary {}

  /** Asked by a replica: as {@link ReadLog}, but also of log that is only kept for recovery. */
  record Replicate(long from) implements ForPrimary {}

  /** Ends the other connections of this owner. */
  record Disconnect(String owner) implements Request {}

  /** A request about the connection's snapshot. */
  sealed interface ForSnapshot extends Request {}

  /** A replica needs {@code atLeast}, and waits until it sees as much. */
  record OpenSnapshot(long relation, Reply.@Nullable Sight atLeast) implements ForSnapshot {}

  record JoinSnapshot(long relation, String shared) implements ForSnapshot {}

  record CloseSnapshot() implements ForSnapshot {}

  /** An empty bound is open. NULL lies below every value. */
  record Read(long relation, List<Integer> columns, List<String> from, List<String> to)
      implements ForSnapshot {}

  record ReadPiece(long relation, int piece, int pieces) implements ForSnapshot {}

  record Sample(long relation, List<Integer> columns, int parts) implements ForSnapshot {}

  record BoundAfter(Read range, long rows) implements ForSnapshot {}
}

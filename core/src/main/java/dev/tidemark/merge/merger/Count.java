package dev.tidemark.merge.merger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.copy.task.Repair.Abandoned;
import org.jspecify.annotations.Nullable;

/** Whether a lane can go on from its seq and its digest. If not, it is emptied before any copy. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
sealed interface Count {
  /** The topic's records add up to the digest. */
  record Exact() implements Count {}

  /** They do, and a fresh copy is to follow the deletes that only they can give. */
  record Recalled() implements Count, Fact {}

  /** The topic no longer has all the rows that consumers hold. */
  record Unreadable() implements Count, Fact {}

  /**
   * A fresh copy is to follow.
   *
   * @param seqBase where seq jumps to as the lane is emptied, if that is above it
   * @param records those whose keys are to be deleted, in a format with no truncate
   */
  record GivenUp(long seqBase, Abandoned records) implements Count {}

  /**
   * At {@code pos}, Kafka was found to have lost its records, so any further seq might repeat.
   *
   * @param read whether consumers can have read them
   * @param owed those that an earlier fresh copy had given up, and not yet deleted
   */
  record Lost(
      String reason,
      long pos,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean read,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Abandoned owed)
      implements Count, Fact {
    Lost(String reason, long pos, boolean read) {
      this(reason, pos, read, null);
    }
  }

  /** What can happen to it. Only {@link LaneOutput} leads back to {@link Exact}. */
  sealed interface Fact {}

  /**
   * A mark asks for a fresh copy.
   *
   * @param seqBase zero unless it is above the lane's seq
   * @param emptied whether an operator has confirmed that the sinks hold none of the table's rows
   */
  record Fresh(long seqBase, Abandoned records, boolean emptied) implements Fact {}

  default Count after(Fact fact) {
    return switch (fact) {
      case Lost lost ->
          switch (this) {
            case Lost first ->
                new Lost(first.reason(), first.pos(), first.read() || lost.read(), first.owed());
            case GivenUp(_, Abandoned owed) ->
                new Lost(lost.reason(), lost.pos(), lost.read() || owed.partial(), owed);
            case Unreadable _ -> new Lost(lost.reason(), lost.pos(), true);
            case Exact _, Recalled _ -> lost;
          };
      case Recalled recalled -> this instanceof Exact ? recalled : this;
      case Unreadable unreadable -> this instanceof Lost ? this : unreadable;
      case Fresh(long base, Abandoned records, boolean emptied) -> {
        GivenUp given =
            switch (this) {
              case GivenUp earlier -> earlier;
              case Lost(_, _, _, Abandoned owed) when owed != null -> new GivenUp(0, owed);
              default -> new GivenUp(0, records);
            };
        boolean heeded =
            this instanceof Lost ? base != 0 : emptied || !(this instanceof Unreadable);
        yield heeded
            ? new GivenUp(
                Math.max(base, given.seqBase()),
                emptied
                    ? given.records().needingNone()
                    : given.records().orPartial(this instanceof Lost lost && lost.read()))
            : this;
      }
    };
  }
}

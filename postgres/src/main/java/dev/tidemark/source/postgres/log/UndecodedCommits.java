package dev.tidemark.source.postgres.log;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.log.LogStream.Notices;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes over the transactions that the server cannot decode, and has the next commit say so.
 *
 * <p>A stream forgets, unread, each transaction whose commit record begins before its start. So it
 * is enough to know that record's place. The slot is not moved, and a later tail finds the same.
 *
 * <p>Its messages about DDL come from their {@link MessageCopies}. If those may be incomplete, the
 * DDL could have disguised what is excluded, or taken a right. Where either is possible, no later
 * change may then pass.
 */
final class UndecodedCommits {
  /** Each costs new streams. A longer run, as after a move to another tablespace, is searched. */
  private static final int MOST_ONE_BY_ONE = 32;

  /** An error that meets every new commit needs a new slot. */
  private static final int MOST_IN_A_ROW = 64;

  /**
   * Longer than a page's header, which may precede a commit record, and shorter than the record.
   */
  private static final int INTO_COMMIT_BYTES = 41;

  /** Records begin at multiples of this. */
  private static final int ALIGNMENT_BYTES = 8;

  /** Ends the last stream, and starts one at a position. */
  interface Streams {
    LogStream reopen(long pos, Notices notices);
  }

  private final Database database;
  private final SlotCopies copies;
  private final MessageCopies messageCopies;
  private final Names names;
  private final LogGates gates;
  private final SourceOptions options;
  private final String guard;
  private final Deque<MessageCopies.Commit> unreplayed = new ArrayDeque<>();
  private Mark.@Nullable Undecoded untold;
  private int inARow;
  private long passedPos;

  /** {@code guard} is that of the event triggers when the tail opened. */
  UndecodedCommits(
      Database database,
      SlotCopies copies,
      MessageCopies messageCopies,
      Names names,
      LogGates gates,
      SourceOptions options,
      String guard) {
    this.database = database;
    this.copies = copies;
    this.messageCopies = messageCopies;
    this.names = names;
    this.gates = gates;
    this.options = options;
    this.guard = guard;
  }

  boolean hasPassedAny() {
    return passedPos != 0;
  }

  boolean mayPassOver() {
    return inARow < MOST_IN_A_ROW && database.test(names.sql("SELECT @name@.guard() = ?"), guard);
  }

  /**
   * Returns where the next stream must start, or nothing if no later change may pass. Call while
   * the failed stream is still open.
   */
  OptionalLong passOver(LogStream failed, Streams streams) {
    long above = untold == null ? failed.pos() : untold.above();
    long endPos = database.number("SELECT pg_current_wal_flush_lsn() - '0/0'");
    OptionalLong exact =
        ++inARow > MOST_ONE_BY_ONE ? OptionalLong.empty() : insideCommit(failed, endPos);
    // Two failing commits look alike to streams, so these can miss sound ones between them.
    LongPredicate failsFirst =
        pos -> pos < endPos && fails(streams.reopen(pos, Notices.WARNING), endPos);
    long next = exact.orElseGet(() -> search(failed.pos(), INTO_COMMIT_BYTES, failsFirst));
    if (exact.isEmpty()) {
      messageCopies.logged().forget();
    }
    // The server has decoded the commits before the failing one, and had nothing to send of them.
    long from = exact.isEmpty() ? failed.pos() : Math.max(failed.pos(), next - INTO_COMMIT_BYTES);
    Optional<List<MessageCopies.Commit>> copied =
        messageCopies.of(from, next, exact.isEmpty(), pos -> streams.reopen(pos, Notices.DEBUG2));
    if (copied.isEmpty() && couldUnseenDdlLeak()) {
      return OptionalLong.empty();
    }
    if (exact.isEmpty()) {
      // An operator's marks may lie between two failing commits.
      var _ = database.find(names.sql("SELECT @name@.request('{}', ?)"), next);
    }
    untold =
        new Mark.Undecoded(
            above, EndedNames.find(database, gates, () -> streams.reopen(next, Notices.WARNING)));
    copied.ifPresent(unreplayed::addAll);
    passedPos = next;
    return OptionalLong.of(next);
  }

  /** The next of the transactions that were passed over, if it has messages. */
  Optional<MessageCopies.Commit> toReplay() {
    return Optional.ofNullable(unreplayed.peek());
  }

  /** Call wherever the rows of a transaction that is replayed may have been. */
  void tellOfRows(TransactionBuffer transaction) {
    transaction.addMark(
        Slice.of(new Mark.Unsent(requireNonNull(untold).above(), List.of()).encode()));
  }

  /** Call in each transaction that is delivered. */
  void tell(TransactionBuffer transaction) {
    if (untold != null) {
      transaction.addMark(Slice.of(untold.encode()));
    }
  }

  /** A search may have passed over later commits too, and the next one must tell of those. */
  void replayed() {
    if (unreplayed.remove().place() + INTO_COMMIT_BYTES >= passedPos) {
      committed();
    }
  }

  void committed() {
    untold = null;
    inARow = 0;
  }

  private boolean couldUnseenDdlLeak() {
    return !options.patterns().exclude().isEmpty()
        || gates.excludesAny()
        || database.test(names.sql("SELECT @name@.may_have_lost_right()"));
  }

  /** A position inside the commit record at which the stream has failed, if the server tells. */
  private OptionalLong insideCommit(LogStream failed, long endPos) {
    if (failed.decoder().isInTransaction()) {
      return OptionalLong.of(failed.decoder().beginPos());
    }
    // From version 15 on, the server announces a transaction only with the first thing that it
    // sends.
    String question =
        """
        SELECT coalesce(@name@.decoded_until(pid), (sent_lsn - '0/0')::bigint)
        FROM pg_stat_replication WHERE pid = ?::int
        """;
    return database
        .find(names.sql(question), failed.senderPid())
        .map(Long::valueOf)
        .or(() -> decodedUntil(failed, endPos))
        .stream()
        .mapToLong(pos -> pos + INTO_COMMIT_BYTES)
        .filter(pos -> pos > failed.pos())
        .findFirst();
  }

  /** The same position as the server's statistics give. It takes no right. */
  private Optional<Long> decodedUntil(LogStream failed, long endPos) {
    long start = failed.pos();
    LongPredicate decodes =
        end -> end <= endPos && copies.decodes(start, end, failed.publications());
    long failing = search(start - start % ALIGNMENT_BYTES, ALIGNMENT_BYTES, decodes);
    return failing <= endPos ? Optional.of(failing - ALIGNMENT_BYTES) : Optional.empty();
  }

  /**
   * For a test that holds at {@code from}. Returns a higher position at which it does not, though
   * it does one {@code step} below.
   */
  private static long search(long from, int step, LongPredicate holds) {
    long low = from;
    long high = low + step;
    while (holds.test(high)) {
      low = high;
      high += high - from;
    }
    while (high - low > step) {
      long middle = low + (high - low) / 2;
      if (holds.test(middle)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return high;
  }

  /** Whether the stream's first commit cannot be decoded. */
  private static boolean fails(LogStream stream, long endPos) {
    return stream
        .skim(endPos, (type, _, _) -> type == 'C')
        .filter(LastingErrors::isUndecodableOrThrow)
        .isPresent();
  }
}

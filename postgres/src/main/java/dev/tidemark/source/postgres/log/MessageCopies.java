package dev.tidemark.source.postgres.log;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads what the triggers have logged in transactions that cannot be decoded, from the copies of
 * message_copies.sql. Such a transaction then lacks only its rows, as one does that a spare
 * publication has to give.
 */
record MessageCopies(
    Supplier<Database> connect, Names names, Receipts receipts, LoggedCopies logged) {
  /** The kind of message that promises a task at the commit, with the hash of its pass. */
  private static final int TICKET = 'T';

  /**
   * Kinds that exist only as copies, and enclose those of such a task. Stored ones lack the first.
   */
  private static final int TASK_BEGUN = 'Y';

  private static final int TASK_DONE = 'Z';

  /** {@code body} is as in {@link Messages}, and {@code pos} is where the log has its end. */
  record Copy(long pos, long txid, long micros, Slice body) {
    int kind() {
      return body.array()[body.offset() + 1];
    }

    Slice payload() {
      return new Slice(body.array(), body.offset() + 2, body.length() - 2);
    }
  }

  /** {@code place} is the beginning of its commit record. */
  record Commit(long place, List<Copy> copies) {
    List<Copy> messages() {
      return copies.stream()
          .filter(copy -> copy.kind() != TASK_BEGUN && copy.kind() != TASK_DONE)
          .toList();
    }

    long txid() {
      return copies.getFirst().txid();
    }

    /** No later than its commit. */
    long micros() {
      return copies.stream().mapToLong(Copy::micros).max().orElseThrow();
    }

    boolean isWhole() {
      return copies.stream().filter(copy -> copy.kind() == TICKET).count()
          == copies.stream().filter(copy -> copy.kind() == TASK_DONE).count();
    }
  }

  /**
   * Those with messages, of the commits whose records begin from the one position and below the
   * other. Empty if any message may be missing.
   *
   * @param searched whether the stretch may have other commits than the one that has failed
   * @param reopen ends the last stream, and starts one with debug notices at this position
   */
  Optional<List<Commit>> of(
      long fromPos, long belowPos, boolean searched, LongFunction<LogStream> reopen) {
    try (Database database = connect.get()) {
      database.setSilenceMillis(0);
      return place(database, fromPos, belowPos, reopen)
          .flatMap(txids -> commits(database, txids, searched));
    }
  }

  private Optional<NavigableMap<Long, Long>> place(
      Database database, long fromPos, long belowPos, LongFunction<LogStream> reopen) {
    long recentTxid;
    try {
      // The stream must meet a commit that it is sure to announce.
      recentTxid =
          database.number(
              names.sql("SELECT pg_current_xact_id()::text FROM @name@.touch_catalog()"));
    } catch (SourceException e) {
      if (ServerErrors.state(e).equals("42501")) {
        // The administrator may no longer make large objects.
        return Optional.empty();
      }
      throw e;
    }
    long endPos = database.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    CommitPlaces places = new CommitPlaces(fromPos, belowPos);
    reopen
        .apply(endPos)
        .skim(endPos, places)
        .ifPresent(error -> {
          throw error;
        });
    return places
        .found()
        .map(xids -> {
          NavigableMap<Long, Long> txids = new TreeMap<>();
          xids.forEach((place, xid) -> txids.put(place, LogDecoder.widen(xid, recentTxid)));
          return txids;
        });
  }

  private Optional<List<Commit>> commits(
      Database database, NavigableMap<Long, Long> txids, boolean searched) {
    if (txids.isEmpty() && !searched) {
      // It has changed no catalog, so it has no DDL.
      return Optional.of(List.of());
    }
    txids.values().forEach(receipts::awaitVisible);
    return read(database, List.copyOf(txids.values()), searched)
        .map(copies -> {
          Map<Long, List<Copy>> byTxid = copies.stream().collect(groupingBy(Copy::txid));
          List<Commit> commits = new ArrayList<>();
          txids.forEach((place, txid) -> {
            if (byTxid.containsKey(txid)) {
              commits.add(new Commit(place, withLogged(txid, byTxid.get(txid))));
            }
          });
          return commits;
        })
        .filter(commits -> commits.stream().allMatch(Commit::isWhole))
        .map(List::copyOf);
  }

  private List<Copy> withLogged(long txid, List<Copy> stored) {
    Stream<Copy> tasks =
        stored.stream()
            .filter(copy -> copy.kind() == TICKET)
            .map(ticket -> logged.of(txid, ticket.payload()))
            .filter(task -> !task.isEmpty() && task.getFirst().kind() == TASK_BEGUN)
            .flatMap(List::stream);
    return Stream.concat(stored.stream(), tasks).sorted(comparingLong(Copy::pos)).toList();
  }

  private Optional<List<Copy>> read(Database database, List<Long> txids, boolean searched) {
    List<Optional<Copy>> rows =
        database.query(
            names.sql("SELECT pos, txid, micros, body FROM @name@.message_copies(?::bigint[], ?)"),
            row ->
                row.getObject(1) == null
                    ? Optional.empty()
                    : Optional.of(
                        new Copy(
                            row.getLong(1),
                            row.getLong(2),
                            row.getLong(3),
                            Slice.of(row.getBytes(4)))),
            txids.stream().mapToLong(Long::longValue).toArray(),
            searched);
    return rows.stream().allMatch(Optional::isPresent)
        ? Optional.of(rows.stream().flatMap(Optional::stream).toList())
        : Optional.empty();
  }
}

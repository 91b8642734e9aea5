package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.Database;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Asks the server which subtransactions of a streamed transaction were rolled back.
 *
 * <p>{@code pgoutput} is meant to say so itself. But if it streamed a subtransaction of more than
 * 4,096 changes out of its own spill files, as it does after every restart inside one, it sends the
 * rows and never the rollback (seen on 14.23 and 18.6). The commit log knows, and the slot keeps it
 * from being truncated. A replication connection takes no query while it streams, so the question
 * goes over a second connection that lasts only as long as the answer takes.
 */
public record Rollbacks(Supplier<Database> connect) {
  private static final int BATCH_PARTS = 100_000;

  /** {@code parts} are the subtransactions' ids less {@code txid}. */
  List<Integer> among(long txid, int[] parts) {
    List<Integer> rolledBack = new ArrayList<>();
    if (parts.length == 0) {
      return rolledBack;
    }
    try (Database database = connect.get()) {
      for (int from = 0; from < parts.length; from += BATCH_PARTS) {
        rolledBack.addAll(
            database.query(
                """
                SELECT part FROM unnest(?::int[]) part
                WHERE pg_xact_status((?::bigint + part)::text::xid8) = 'aborted'
                """,
                row -> row.getInt(1),
                Arrays.copyOfRange(parts, from, Math.min(parts.length, from + BATCH_PARTS)),
                txid));
      }
    }
    return rolledBack;
  }
}

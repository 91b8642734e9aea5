package dev.tidemark.store.protocol;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The store's answers, apart from commits, rows and log bytes, which have binary forms. */
public final class Reply {
  private Reply() {}

  /** The first frame of a connection. */
  public record Greeting(String challenge) {}

  /** {@code identity} is that of the data folder. A replica has none. */
  public record Welcome(String identity) {}

  public record Failure(StoreException.Reason reason, String message) {}

  public record Done(boolean done) {}

  /** {@code writes} counts the changes since the table was created. */
  public record Listing(
      String schema, String name, long relation, long rows, long bytes, long writes) {}

  public record Listings(List<Listing> tables) {}

  public record Definitions(List<TableDefinition> tables) {}

  /**
   * What the primary showed at one moment.
   *
   * @param run a UUID that differs each time the primary starts, as its folder may have been
   *     restored
   * @param logEnd no commit that is seen lies above this position
   */
  public record Sight(String run, Visibility visibility, long logEnd) {}

  /**
   * The state of the log.
   *
   * @param logStart the lowest position known to be both readable and between transactions
   * @param logFloor positions below this one have expired
   * @param cursors each cursor's confirmed position
   * @param writers connections that are running or committing an application's transaction
   */
  public record Status(
      long logStart,
      long logFloor,
      long logEnd,
      long retainBytes,
      Map<String, Long> cursors,
      int writers) {}

  /** {@code confirmed} is what a holder of the cursor last confirmed, or zero. */
  public record Position(long pos, long confirmed) {}

  /** {@code table} is null for a snapshot that was opened for no table in particular. */
  public record Opened(
      Visibility visibility, String shared, @Nullable TableDefinition table, long rows) {}

  public record Bounds(List<List<String>> bounds) {}
}

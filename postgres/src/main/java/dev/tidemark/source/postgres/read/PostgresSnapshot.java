package dev.tidemark.source.postgres.read;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@code REPEATABLE READ} transaction that holds the ordinary read lock on one table. Without a
 * {@link Clearance} to plan queries, it offers the table only whole.
 */
public final class PostgresSnapshot implements Snapshot {
  /** Enough for bounds that are good to a fraction of a part. */
  private static final int SAMPLE_PAGES_PER_PART = 16;

  /** How many neighbours in an index show whether it follows the heap. */
  private static final int NEIGHBOURS = 2000;

  /** A scan sends the rows through Kafka once more, which a few extra reads do not outweigh. */
  private static final int MAX_READS_PER_PAGE = 3;

  private final Snapshots snapshots;
  private final Database database;
  private final Copier copier;
  private final Shape shape;
  private final Clearance clearance;
  private final boolean plans;
  private final TableName name;
  private final long relation;
  private final List<Attribute> attributes;
  private final Predicate<List<Integer>> lostIndex;
  private final boolean seesPlaces;
  private final long toastRelation;
  private Token token;
  private volatile String shared = UNSHARED;
  private @Nullable SnapshotRenewer renewer;
  private @Nullable Runnable standbyProof;
  private boolean preferIndexes = true;
  private boolean closed;

  PostgresSnapshot(
      Snapshots snapshots,
      Shape shape,
      Shape now,
      List<Attribute> attributes,
      Clearance clearance,
      Token token,
      boolean seesPlaces,
      long toastRelation) {
    this.snapshots = snapshots;
    this.toastRelation = toastRelation;
    this.shape = shape;
    this.clearance = clearance;
    plans = clearance.code() == null;
    this.seesPlaces = seesPlaces && plans;
    lostIndex = columns -> isIndexed(shape, columns) && !isIndexed(now, columns);
    database = snapshots.database();
    copier = snapshots.copier();
    this.name = shape.name();
    this.relation = shape.relation();
    this.attributes = attributes;
    this.token = token;
  }

  /**
   * Makes it a read on a standby, where its own token is wrong. It is then good only if it can be
   * closed: {@code proof} throws unless the standby was following the primary when the read began.
   */
  public Snapshot onStandby(Token seen, Runnable proof) {
    token = seen;
    standbyProof = proof;
    return this;
  }

  @Override
  public Token token() {
    return token;
  }

  @Override
  public List<List<String>> sample(List<Integer> columns, int parts) {
    if (!plans) {
      return List.of();
    }
    double percent = Math.min(100, 100.0 * SAMPLE_PAGES_PER_PART * parts / Math.max(1, pages()));
    preferIndexes(true);
    return bounds(over(columns).sample(percent, parts), columns);
  }

  @Override
  public Optional<List<String>> boundAfter(List<Integer> columns, Range range, long rows) {
    if (!plans || lostIndex.test(columns)) {
      // Every chunk would now cost a scan, so the rest of the range is best read in one.
      return Optional.empty();
    }
    RangeSql sql = over(columns);
    preferIndexes(true);
    long nulls =
        range.from().isEmpty() && attributes.get(columns.getFirst()).nullable()
            ? Long.parseLong(bounds(sql.countNulls(rows), List.of(0)).getFirst().getFirst())
            : 0;
    // A bound must leave something below it: the NULLs, or else at least the first value.
    String query = sql.boundAfter(range, rows - nulls, nulls == 0);
    return bounds(query, columns).stream().findFirst();
  }

  @Override
  public void read(List<Integer> columns, Range range, Consumer<Slice> images) {
    boolean whole = range.equals(Range.ALL);
    if (whole && !plans) {
      copier.copyWhole(shape, images);
      return;
    }
    preferIndexes(!whole);
    String query = whole ? select() : over(columns).rows(select(), range);
    copier.copy(planned(query), name, attributes.size(), images);
  }

  @Override
  public String share() {
    if (standbyProof == null && shared.equals(UNSHARED)) {
      shared = snapshots.export();
      if (snapshots.renewals().areDue(shape) && extent() > 0) {
        renewer =
            new SnapshotRenewer(
                database,
                toastRelation,
                snapshots.options().spillDirectory(),
                () -> shared = snapshots.renew(shape, token, shared));
      }
    }
    return shared;
  }

  /** Throws unless it can read the pieces of a scan that has this token. */
  void requirePieces(Token ofScan) {
    if (!seesPlaces || !token.equals(ofScan)) {
      throw new SourceException("the scan of " + name + " cannot go on in a new transaction");
    }
  }

  @Override
  public void readPiece(long extent, int piece, int pieces, Consumer<Slice> images) {
    if (extent == 0) {
      stopRenewing();
      if (piece == 0) {
        read(List.of(), Range.ALL, images);
      }
      return;
    }
    if (plans && !seesPlaces) {
      throw new SourceException(
          "the grant on " + name + " no longer covers ctid, by which its scan was cut into pieces");
    }
    long from = extent * piece / pieces;
    long end = extent * (piece + 1) / pieces;
    SnapshotRenewer.Pages pages =
        (first, next, sink) ->
            readPages(first, next < end || piece + 1 < pieces ? next : Long.MAX_VALUE, sink);
    try {
      if (renewer == null) {
        pages.read(from, end, images);
      } else {
        renewer.read(from, end, pages, images);
      }
    } catch (SourceException e) {
      noteLoss();
      throw e;
    }
  }

  @Override
  public void readPages(long from, long to, Consumer<Slice> images) {
    preferIndexes(true);
    copier.copy(planned(select() + onPages(from, to)), name, attributes.size(), images);
  }

  @Override
  public long countRows(long fromPage, long toPage) {
    preferIndexes(true);
    String query = "SELECT count(*) FROM ONLY " + Names.quote(name) + onPages(fromPage, toPage);
    return Long.parseLong(bounds(query, List.of(0)).getFirst().getFirst());
  }

  private static String onPages(long from, long to) {
    return " WHERE ctid >= '(%d,0)'".formatted(from)
        + (to == Long.MAX_VALUE ? "" : " AND ctid < '(%d,0)'".formatted(to));
  }

  /** A renewer has the connection to itself between pieces, and keeps it busy. */
  @Override
  public void keepAlive() {
    if (renewer == null) {
      database.execute("SELECT");
    }
  }

  private void noteLoss() {
    if (!shared.equals(UNSHARED)) {
      snapshots.renewals().lost(shape);
    }
  }

  private void stopRenewing() {
    if (renewer != null) {
      renewer.close();
    }
  }

  /** In pages. Only ctid can cut a table into pieces. */
  @Override
  public long extent() {
    return seesPlaces ? pages() : 0;
  }

  @Override
  public long file() {
    return seesPlaces
        ? database.number("SELECT pg_relation_filenode(?::oid)::bigint", relation)
        : 0;
  }

  /** A table that fits in the buffers comes from disk once, in whatever order it is read. */
  @Override
  public boolean isScattered(List<Integer> columns, List<String> bound) {
    long buffers =
        database.number(
            "SELECT pg_size_bytes(current_setting('shared_buffers')) / current_setting('block_size')::int");
    if (!seesPlaces || pages() < buffers || lostIndex.test(columns)) {
      return false;
    }
    preferIndexes(true);
    List<String> found = bounds(over(columns).spread(bound, NEIGHBOURS), List.of(0, 0)).getFirst();
    return Long.parseLong(found.getFirst())
        > MAX_READS_PER_PAGE * Double.parseDouble(found.getLast());
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      stopRenewing();
      if (!rollBack(database)) {
        noteLoss();
      }
      // The proof waits for replay, and replay may be waiting for the snapshot, so that ends first.
      if (standbyProof != null) {
        standbyProof.run();
      }
    }
  }

  /**
   * No lock on a standby holds up the primary's DDL. So there the clearance is confirmed once more
   * as planning begins, and the planner may not wait after that.
   */
  private String planned(String query) {
    if (!plans) {
      throw new TableException(
          "%s can no longer be read in parts, as %s; its copy restarts in one scan"
              .formatted(name, clearance.code()));
    }
    if (standbyProof == null) {
      return query;
    }
    database.execute("SET LOCAL lock_timeout = '1ms'");
    return "SELECT * FROM (%s) cleared WHERE %s".formatted(query, clearance.confirm());
  }

  private long pages() {
    return database.number(
        "SELECT pg_relation_size(?::oid) / current_setting('block_size')::int", relation);
  }

  private String select() {
    List<String> names = attributes.stream().map(each -> Names.quote(each.name())).toList();
    return "SELECT " + String.join(", ", names) + " FROM ONLY " + Names.quote(name);
  }

  private RangeSql over(List<Integer> columns) {
    List<Attribute> chosen = columns.stream().map(attributes::get).toList();
    if (chosen.size() > 1 && chosen.stream().anyMatch(Attribute::nullable)) {
      throw new TableException(
          "a chunk column of " + name + " now allows NULL; the copy restarts with other columns");
    }
    return new RangeSql(name, chosen);
  }

  private List<List<String>> bounds(String query, List<Integer> columns) {
    List<List<String>> bounds = new ArrayList<>();
    copier.copy(
        planned(query),
        name,
        columns.size(),
        image ->
            bounds.add(
                Image.values(image, columns.size()).stream()
                    .map(value -> requireNonNull(value))
                    .toList()));
    return bounds;
  }

  /** With stale statistics, the planner might scan or sort the whole table for every chunk. */
  private void preferIndexes(boolean prefer) {
    if (prefer != preferIndexes) {
      database.execute(plannerSettings(prefer));
      preferIndexes = prefer;
    }
  }

  /** A snapshot begins by preferring them. */
  static String plannerSettings(boolean preferIndexes) {
    return "SET LOCAL enable_seqscan = %s; SET LOCAL enable_sort = %1$s".formatted(!preferIndexes);
  }

  private static boolean isIndexed(Shape shape, List<Integer> columns) {
    return shape.indexes().stream()
        .anyMatch(index -> Collections.indexOfSubList(index, columns) == 0);
  }

  /** Returns false if the connection was broken. */
  static boolean rollBack(Database database) {
    try {
      database.execute("ROLLBACK");
      return true;
    } catch (SourceException broken) {
      // Closing ends the transaction too, and the session's next call reports the failure.
      database.close();
      return false;
    }
  }
}

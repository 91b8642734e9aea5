package dev.tidemark.source;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One connection to the source, for one thread. Any call may throw {@link SourceException}. */
public interface Session extends AutoCloseable {
  /** Differs between two databases, even if one replaces the other at the same address. */
  String identity();

  /** As {@link LogTail#boot}. Zero matches no run. */
  default long boot() {
    return 0;
  }

  /** Creates what capture needs and is missing, or refuses a source that is not safe to use. */
  void setUp();

  /** Every table that holds rows of its own, in name order. Cheap enough to call each second. */
  List<Listing> list();

  /**
   * Makes the log carry these tables' changes, for transactions that begin from now on, and
   * describes each. A table that no longer exists is left out. If a table's changes were not being
   * logged, the log says so here, as a refusal, which ends any copy that counted on them.
   */
  List<Description> capture(List<TableName> tables);

  /**
   * As above. A source that takes many steps for this, each of which costs its writers some time,
   * calls {@code rest} between them with the time of the last.
   */
  default List<Description> capture(List<TableName> tables, Consumer<Duration> rest) {
    return capture(tables);
  }

  /**
   * The shapes that those of these relations which can be captured, if only once published, have
   * now, under this session's options. It changes nothing.
   */
  default List<Shape> shapes(List<Long> relations) {
    return List.of();
  }

  /**
   * Whether {@link LogTail#pages} will know the pages of this relation's changes. The source is
   * made ready for that if it can be.
   */
  default boolean tellsPages(long relation) {
    return false;
  }

  /** The columns that those of these relations which exist have now. It changes nothing. */
  List<TableColumns> columns(List<Long> relations);

  /**
   * Logs each edit with its table's definition, for the relay to carry out. A table that is locked
   * is left out.
   */
  void editGates(List<Occasion.Edit> edits);

  /**
   * Stops logging these tables' changes for Tidemark, where the source can. Returns false if one
   * was locked, and so is still logged.
   */
  boolean release(List<TableName> tables);

  /**
   * The present fingerprints of those of these relations that exist. A source whose log cannot miss
   * a change of definition has none.
   */
  default List<Fingerprint> fingerprints(List<Long> relations) {
    return List.of();
  }

  /**
   * Keeps the highest {@code Catalog#reach} that it has been given, and returns that. It outlasts
   * Kafka, and so shows a catalog that has gone back in time. Zero if the source keeps none.
   */
  default long noteCatalogReach(long reach) {
    return 0;
  }

  /** As {@link #noteCatalogReach}, for the highest base for seq that any command has chosen. */
  default long noteSeqBase(long base) {
    return 0;
  }

  /** Whether it still keeps the log from where the last tail confirmed it. */
  default boolean hasLog() {
    return true;
  }

  /** How much of what was relayed this copy of the database is known to have. */
  default Relayed relayed() {
    return Relayed.NOTHING;
  }

  /** All of the earlier epochs, and this one up to {@code pos}, perhaps of another server's log. */
  record Relayed(int epoch, long pos) {
    public static final Relayed NOTHING = new Relayed(0, 0);

    public boolean has(int otherEpoch, long otherPos) {
      return otherEpoch != 0 && (otherEpoch < epoch || (otherEpoch == epoch && otherPos <= pos));
    }
  }

  /** The time by the source's clock, since 1970. Zero if it does not tell. */
  default long wallMillis() {
    return 0;
  }

  /** What a read that began now would see. */
  Token token();

  /** The most that one mark may have. */
  int MAX_MARK_BYTES = 16 << 20;

  /**
   * Logs the marks, in order, as one new transaction, and returns once it has committed. The result
   * lies above the position of every commit that returned before this call, and no higher than the
   * marks' own position. The transaction's id is handed out during this call.
   */
  long mark(List<byte[]> marks);

  /** Logs a heartbeat, for the position that {@link #mark} returns. */
  default long heartbeat() {
    return mark(List.of(new Mark.Heartbeat(token(), 0).encode()));
  }

  /**
   * As {@link #mark}, for marks that nobody may be left to write again. A source that can logs them
   * once more if it loses them before a tail has confirmed them.
   */
  default void request(List<byte[]> marks) {
    mark(marks);
  }

  /**
   * Begins a read. Nothing else may be called on the session until it is closed.
   *
   * @throws ShapeChangedException if the table does not have this shape
   * @throws TableException if a read could miss rows
   */
  Snapshot snapshot(Shape shape);

  /** The server of the latest read: {@link Source#PRIMARY} or one of {@link Source#standbys}. */
  default String readsFrom() {
    return Source.PRIMARY;
  }

  /**
   * Reads whole tables in turn, each under a snapshot of its own, and gives each one's rows and
   * then its token. It stops without an error at a table that {@link #snapshot} would refuse, or
   * might have to wait for; some of that one's rows may have been given.
   */
  default void readWhole(List<Shape> shapes, Consumer<Slice> images, Consumer<Token> ends) {
    for (Shape shape : shapes) {
      Token token;
      try (Snapshot snapshot = snapshot(shape)) {
        token = snapshot.token();
        snapshot.read(List.of(), Range.ALL, images);
      } catch (ShapeChangedException | TableException e) {
        return;
      }
      ends.accept(token);
    }
  }

  /**
   * Begins a read that sees what a {@linkplain Snapshot#share shared} one sees. Empty if that one
   * has been closed.
   */
  Optional<Snapshot> join(Shape shape, String shared);

  /** The calls with which the coordinator protects the source, on this same connection. */
  Protection protection();

  /** May be called from another thread, to abort a call. */
  @Override
  void close();

  /**
   * A table, with rough figures that may be stale. {@code writes} is a running count.
   *
   * @param parents the tables that it is a partition of, the nearest first
   */
  record Listing(
      TableName name,
      long relation,
      long bytes,
      long rows,
      long writes,
      boolean hasChildren,
      List<TableName> parents,
      Attachment attachment) {
    public Listing(TableName name, long relation, long bytes, long rows, long writes) {
      this(name, relation, bytes, rows, writes, false, List.of(), Attachment.NONE);
    }
  }
}

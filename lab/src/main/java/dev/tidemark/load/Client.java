package dev.tidemark.load;

import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** One connection, for one thread. All but {@link #commit} may throw {@link LoadException}. */
public interface Client extends AutoCloseable {
  /** The names of the tables in schema {@code public}. */
  Set<String> tables();

  /** Throws if one of these tables exists with other columns, as it is then someone else's. */
  default void requireOwn(List<Table> tables) {}

  /** Creates the tables, empty and ready for capture. */
  void create(List<Table> tables);

  /** Adds the rows numbered from {@code from} up to {@code to}. Each is used before the next. */
  void fill(Table table, long from, long to, LongFunction<Slice> rows);

  /** Builds what is quicker to build on a full table, and settles the table as if it were old. */
  void finish(Table table);

  /** Writes out now what the database would otherwise write during a measurement. */
  void checkpoint();

  /** Changes whenever the database has finished a checkpoint. */
  default String lastCheckpoint() {
    return "";
  }

  /** Gives each table the name of its counterpart, in one transaction. */
  void rename(List<Table> from, List<Table> to);

  /** Drops a table, if it exists. */
  void drop(Table table);

  /** Runs one transaction. After an {@link Outcome.Unknown} the connection is of no more use. */
  Outcome commit(List<Write> writes);

  /** Gives the image of every row, under one snapshot. Each is valid only during its call. */
  void scan(Table table, Consumer<Slice> images);

  @Override
  void close();
}

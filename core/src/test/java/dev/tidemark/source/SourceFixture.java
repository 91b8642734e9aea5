package dev.tidemark.source;

import dev.tidemark.model.table.TableName;

/**
 * An empty database of one kind, with the few writes that the conformance suite needs. Every table
 * has a nullable 64-bit integer {@code id} with an index, a nullable text {@code note}, and no key.
 * A row is the list of those two values.
 */
public interface SourceFixture extends AutoCloseable {
  /** The same pipeline on every call. */
  Source source();

  TableName createTable(String name);

  /** Adds a nullable text column with no default. */
  void addColumn(TableName table, String column);

  void dropTable(TableName table);

  Transaction begin();

  /** Makes the source discard all the log written so far. No tail is open. */
  void expireLog();

  @Override
  void close();

  /** Writes that are made together. It need have no id before {@link #open} or a commit. */
  interface Transaction {
    Transaction insert(TableName table, Long id, String note, int copies);

    /** Sets the note of every row with this id. */
    Transaction update(TableName table, long id, String note);

    /** Deletes one row with this id. */
    Transaction deleteOne(TableName table, long id);

    Transaction truncate(TableName table);

    /** Makes the writes so far without committing them, and returns the transaction's id. */
    long open();

    void rollBack();

    /** Returns the transaction's id. */
    long commit();

    /**
     * Returns once the commit is in the log but not yet visible to reads. It follows {@link #open}.
     * Running the result makes it visible.
     */
    Runnable commitUnseen();
  }
}

package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.history.Burden;
import dev.tidemark.acceptance.history.Row;
import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Setup;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Installation;
import java.util.List;
import java.util.Map;

/** A source with the trial's tables, and a table of receipts outside the schema public. */
public interface Database extends AutoCloseable {
  /** One writer's connection. */
  interface Session extends AutoCloseable {
    /** Runs the steps and inserts the receipt, then commits or rolls back. */
    void run(long receipt, List<Step> steps, boolean commit) throws Exception;

    boolean hasReceipt(long receipt) throws Exception;

    @Override
    void close();
  }

  /** Makes the tables in the empty database at this administrator's URL. */
  static Database at(String url, Setup setup) {
    return setup.source().equals("store") ? new Store(url) : new Postgres(url, setup);
  }

  /** The URL for Tidemark. */
  String url();

  Session connect() throws Exception;

  /** Does what an administrator must before Tidemark starts. */
  void prepare(Installation installation, String config) throws Exception;

  long position();

  /** Returns once Tidemark holds a lock on the table, or it seems to have finished with it. */
  void awaitRead(Table table);

  /** Makes a table like this one, with some of its rows, in a way that lets Tidemark capture it. */
  void backUp(Table table, String name);

  /** Makes a table that nothing keeps Tidemark from capturing. */
  void makePlainTable(String name);

  /** Takes away the log that Tidemark has yet to read. No node may be running. */
  void discardLog() throws Exception;

  /** The stamp of each committed receipt, from the source's own log. */
  Map<Long, Sent.Stamp> stamps() throws Exception;

  List<Row> rows(Table table, List<String> columns) throws Exception;

  List<Burden> burdens();

  /** What went wrong for the database's other users. The writers must have stopped. */
  default List<String> harmToOthers() throws Exception {
    return List.of();
  }

  @Override
  void close();
}

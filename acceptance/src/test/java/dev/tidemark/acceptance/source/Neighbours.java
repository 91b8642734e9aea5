package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Time;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Other publications of the database, and a native subscriber in a second database beside it. */
final class Neighbours {
  /**
   * The subscriber cannot follow DDL, so it has from the start the columns that a trial may add.
   */
  private static final int ADDED_COLUMNS = 200;

  private static final String RECEIPTS = "SELECT count(*) FROM witness.receipts";

  private final Superuser server;
  private final Superuser subscriber;

  Neighbours(Superuser server) {
    this.server = server;
    subscriber = server.in("neighbour");
    server.execute(
        "CREATE DATABASE neighbour",
        "CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert')",
        "CREATE TABLE listed (id bigint PRIMARY KEY, mail text)",
        "CREATE TABLE derived (id bigint PRIMARY KEY, twice bigint GENERATED ALWAYS AS (2 * id) STORED)",
        "CREATE PUBLICATION chosen FOR TABLE orders, derived, listed (id, mail)",
        "SELECT pg_create_logical_replication_slot('neighbour', 'pgoutput')");
    String added =
        IntStream.rangeClosed(1, ADDED_COLUMNS)
            .mapToObj(i -> ", added_" + i + " text")
            .collect(Collectors.joining());
    for (Table table : Table.values()) {
      subscriber.execute(
          "CREATE TABLE %s (id bigint, depot bigint, note text, amount numeric, flag boolean%s)"
              .formatted(table, added));
    }
    subscriber.execute(
        "CREATE SCHEMA witness",
        "CREATE TABLE witness.receipts (id bigint)",
        "CREATE TABLE witness.spare ()",
        "CREATE TABLE listed ()",
        "CREATE TABLE derived ()",
        """
        CREATE SUBSCRIPTION neighbour CONNECTION 'host=127.0.0.1 port=%s user=postgres dbname=postgres'
        PUBLICATION everything WITH (create_slot = false, copy_data = false)
        """
            .formatted(server.query("SHOW port")));
  }

  /** Two tables cannot have a full replica identity. They would stay failed, so they then go. */
  void requireUnharmedBySetUp() {
    server.execute(
        "UPDATE listed SET id = id", "UPDATE derived SET id = id", "DROP TABLE listed, derived");
  }

  /** The writers must have stopped. */
  void awaitSubscriber() throws Exception {
    Time.await(
        "the native subscriber", () -> server.query(RECEIPTS).equals(subscriber.query(RECEIPTS)));
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Change;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.PostgresServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the catalog says about keys and arrays, and what that does to records. */
class KeysAndArraysIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();
  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @Test
  void aDeferrableKeyCutsChunksButIsNoKey() {
    database.execute("CREATE TABLE t (place int PRIMARY KEY DEFERRABLE)");
    Shape shape = database.capture("t");
    assertThat(shape.key()).isEmpty();
    assertThat(shape.indexes()).containsExactly(List.of(0));

    database.execute("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (place)");
    assertThat(database.capture("t").key()).containsExactly(0);
  }

  /** A merger has the table copied again when its fingerprint does not continue the saved one. */
  @Test
  void justTheTablesThatWereEmittedWronglyAreCopiedAgainAfterAnUpgrade() {
    database.execute(
        "CREATE TABLE plain (id int PRIMARY KEY, v text[], b box)",
        "CREATE TABLE places (id int PRIMARY KEY DEFERRABLE)",
        "CREATE TABLE boxes (id int PRIMARY KEY, v box[])");
    assertThat(List.of("plain", "places", "boxes"))
        .filteredOn(table -> !continuesThatOfRelease3(database.capture(table)))
        .containsExactly("places", "boxes");
  }

  private boolean continuesThatOfRelease3(Shape shape) {
    Fingerprint now = database.session().fingerprints(List.of(shape.relation())).getFirst();
    List<Fingerprint.Field> fields = new ArrayList<>();
    for (Fingerprint.Field field : now.fields()) {
      String identity =
          database.query(
              ("SELECT hashtextextended(concat_ws(' ', attnum, attname, atttypid, atttypmod), 0)"
                      + " FROM pg_attribute WHERE attrelid = %d AND attnum = %d")
                  .formatted(shape.relation(), fields.size() + 1));
      fields.add(
          new Fingerprint.Field(Long.parseLong(identity), field.version(), field.filled(), 0));
    }
    long key = Long.parseLong(database.query("SELECT hashtextextended('key {1}', 0)"));
    return now.continues(
        Fixtures.fingerprint(now.relation(), now.file(), now.overflowFile(), fields, List.of(key)));
  }

  @Test
  void anArrayIsSplitAtItsOwnDelimiter() {
    database.execute(
        "CREATE DOMAIN plot AS box",
        "CREATE DOMAIN estate AS box[]",
        "CREATE TABLE t (a box[], b plot[], c estate, d text[], e estate[])",
        """
        INSERT INTO t VALUES ('{(1,1),(0,0);NULL;(3,3),(2,2)}', '{(1,1),(0,0)}',
          '{(1,1),(0,0);(3,3),(2,2)}', '{a;b,c}', '{"{(1,1),(0,0);(3,3),(2,2)}";"{(1,1),(0,0)}"}')
        """);
    Shape shape = database.capture("t");
    Placement placement = Samples.placement("p", "t", 0);
    Settings settings = Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
    Recorder out = new Recorder(new Capture(shape, placement, settings, List.of()));
    database
        .read(shape)
        .keySet()
        .forEach(
            row -> out.splitter.change(new Change(1, 9, null, row, 5, 5, null), RecordFlags.LAST));

    assertThat(out.values().getFirst())
        .contains(
            """
            "after":{"a":["(1,1),(0,0)",null,"(3,3),(2,2)"],"b":["(1,1),(0,0)"],\
            "c":["(1,1),(0,0)","(3,3),(2,2)"],"d":["a;b","c"],\
            "e":["{(1,1),(0,0);(3,3),(2,2)}","{(1,1),(0,0)}"]}\
            """);
  }
}

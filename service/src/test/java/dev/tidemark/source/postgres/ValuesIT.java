package dev.tidemark.source.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.testing.PostgresServer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row has the same bytes from a read and from the log, on a server with awkward defaults. */
class ValuesIT {
  @AutoClose
  private static final PostgresServer SERVER =
      PostgresServer.start(
          "timezone = 'Asia/Kathmandu'",
          "datestyle = 'SQL, DMY'",
          "intervalstyle = sql_standard",
          "extra_float_digits = -5",
          "bytea_output = escape",
          "quote_all_identifiers = on",
          "default_transaction_isolation = serializable");

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void randomRowsOfEveryType(long seed) {
    database.acceptedRisks.add("object_names");
    RandomValues values = new RandomValues(seed);
    List<String> types = values.types();
    database.execute(
        RandomValues.TYPES,
        IntStream.range(0, types.size())
            .mapToObj(index -> "c%d %s, a%1$d %2$s[]".formatted(index, types.get(index)))
            .collect(Collectors.joining(", ", "CREATE TABLE t (id serial, ", ")")));
    Shape shape = database.capture("t");

    for (int row = 0; row < 200; row++) {
      database.execute(
          types.stream()
              .map(type -> values.value(type) + ", " + values.array(type))
              .collect(Collectors.joining(", ", "INSERT INTO t VALUES (DEFAULT, ", ")")));
    }
    database.execute("UPDATE t SET id = -id WHERE id % 3 = 0", "DELETE FROM t WHERE id % 10 = 1");

    int columns = shape.columns().size();
    assertThat(LogRecorder.readable(database.replay(shape), columns))
        .hasSizeGreaterThan(150)
        .isEqualTo(LogRecorder.readable(database.read(shape), columns));
  }

  @Test
  void aColumnThatPrintsObjectNamesIsRefusedUnlessExcluded() {
    database.execute(
        "CREATE TABLE named (id int, target regclass[])",
        "ALTER TABLE named REPLICA IDENTITY FULL",
        "CREATE TABLE t (id int, target regclass)");
    database.exclude("t", Set.of("target"));

    assertThat(database.session().capture(List.of(new TableName("public", "named"))))
        .singleElement()
        .asString()
        .contains("Refused", "column target", "object_names");
    assertThat(database.capture("t").columns()).hasSize(1);
  }

  @Test
  void valuesPrintOneWayWhateverTheRoleSets() {
    database.acceptedRisks.add("object_names");
    database.execute(
        "CREATE TABLE t (a timestamptz, b interval, c float8, d bytea, e regclass, f text, g bool)",
        "ALTER DATABASE " + database.name + " SET search_path = public",
        "ALTER DATABASE " + database.name + " SET standard_conforming_strings = off");
    Shape shape = database.capture("t");
    database.execute(
        "INSERT INTO t VALUES ('2024-03-04 05:06:07+02', '1 day 2 hours', 0.1::float8 + 0.2,"
            + " 'a', 't', E'\\\\N', true)");

    Slice expected =
        Image.of(
            List.of(
                "2024-03-04 03:06:07+00",
                "1 day 02:00:00",
                "0.30000000000000004",
                "\\x61",
                "public.t",
                "\\N",
                "t"));
    assertThat(database.replay(shape)).isEqualTo(database.read(shape)).containsOnlyKeys(expected);
    assertThat(shape.columns().getLast().kind()).isEqualTo(Column.Kind.BOOLEAN);
  }

  @Test
  void anUntouchedOutOfLineValueIsTakenFromTheOldRow() {
    database.exclude("t", Set.of("hidden"));
    database.execute(
        "CREATE TABLE t (id int, hidden text, big text, gap int, bigger text, last int)",
        "ALTER TABLE t ALTER big SET STORAGE EXTERNAL, ALTER hidden SET STORAGE EXTERNAL");
    Shape shape = database.capture("t");
    database.execute(
        "INSERT INTO t VALUES (1, repeat('h', 99999), repeat(E'a\\t', 300000), NULL,"
            + " repeat(md5('b'), 99999))",
        "UPDATE t SET id = 22222",
        "UPDATE t SET last = 3, big = big || 'c'");
    assertThat(database.replay(shape)).hasSize(1).isEqualTo(database.read(shape));
  }

  @ParameterizedTest(name = "{0} columns")
  @ValueSource(ints = {0, 1, 1600})
  void tablesOfAnyWidth(int width) {
    database.execute(
        IntStream.range(0, width)
            .mapToObj(index -> "c" + index + " text DEFAULT " + (index % 7 == 0 ? "''" : "NULL"))
            .collect(Collectors.joining(", ", "CREATE TABLE t (", ")")));
    Shape shape = database.capture("t");
    database.execute("INSERT INTO t DEFAULT VALUES", "INSERT INTO t DEFAULT VALUES");
    assertThat(database.replay(shape)).containsValue(2L).isEqualTo(database.read(shape));
  }

  @Test
  void aRowAtTheLimitArrivesWholeAndOnePastItWithABlob() {
    database.execute("CREATE TABLE t (big text, id int)");
    Shape shape = database.capture("t");
    int longest = Image.MAX_BYTES - 6;
    database.execute(
        "INSERT INTO t VALUES (repeat(E'\\\\', " + longest + "), 1)", "UPDATE t SET id = 2");
    Map<Slice, Long> rows = database.read(shape);
    assertThat(database.replay(shape)).isEqualTo(rows);
    assertThat(rows.keySet()).extracting(Slice::length).containsExactly(Image.MAX_BYTES);

    database.execute("UPDATE t SET id = 22");

    Slice blob = database.read(shape).keySet().iterator().next();
    assertThat(Image.values(blob, 2).getFirst()).matches("\0blob:[0-9a-f]{64}:" + longest);
    database.execute("UPDATE t SET id = 2");
    assertThat(database.events())
        .map(event -> ((LogRecorder.Changed) event).after())
        .containsExactly(blob, rows.keySet().iterator().next());
  }

  @ParameterizedTest
  @CsvSource({"UTF8, c3a9", "SQL_ASCII, e282ac", "WIN1252, 80"})
  void theLogAndAReadGiveARowTheSameBlobs(String encoding, String character) {
    try (TestDatabase any = new TestDatabase(SERVER, "TEMPLATE template0 ENCODING " + encoding)) {
      String columns =
          IntStream.range(0, 40).mapToObj(index -> "c" + index + " text").collect(joining(", "));
      any.execute("CREATE TABLE t (big text, empty text, " + columns + ")");
      Shape shape = any.capture("t");
      String letter = "convert_from('\\x%s', getdatabaseencoding())".formatted(character);
      String manyValues = ", repeat('v', 900000)".repeat(39);

      any.execute(
          "INSERT INTO t (big, empty, c1, c2) VALUES (repeat(%s || E'\\tN', 9000000), '', E'\\\\N', repeat('v', 900000))"
              .formatted(letter),
          "INSERT INTO t VALUES (NULL, ''" + manyValues + ")");

      Map<Slice, Long> rows = any.read(shape);
      assertThat(any.replay(shape)).isEqualTo(rows);
      assertThat(rows.keySet())
          .map(row ->
              Image.values(row, 42).stream()
                  .filter(cell -> cell != null && cell.startsWith("\0"))
                  .count())
          .containsExactlyInAnyOrder(1L, 39L);
    }
  }

  @Test
  void anExcludedColumnMayBeOfAnySize() {
    database.exclude("t", Set.of("big"));
    database.execute("CREATE TABLE t (big text, id int)");
    Shape shape = database.capture("t");
    database.execute("INSERT INTO t VALUES (repeat('x', 80000000), 1)");
    assertThat(database.replay(shape)).hasSize(1).isEqualTo(database.read(shape));
  }

  @Test
  void refusesMoneyThatWouldPrintWithTheWrongScale() {
    assumeThat(database.query("SELECT 1 FROM pg_collation WHERE collname = 'ja_JP.utf8'"))
        .isNotNull();
    database.execute(
        "ALTER DATABASE " + database.name + " SET lc_monetary = 'ja_JP.utf8'",
        "CREATE TABLE yen (c money); ALTER TABLE yen REPLICA IDENTITY FULL",
        "CREATE TABLE other (c numeric)");
    assertThat(database.describe("yen").toString()).contains("Refused", "money_scale");
    assertThat(database.capture("other").columns()).hasSize(1);

    database.disconnect();
    database.acceptedRisks.add("money_scale");
    database.execute("INSERT INTO yen VALUES (100)");
    assertThat(database.read(database.capture("yen"))).containsOnlyKeys(Image.of(List.of("$1.00")));
  }

  @Test
  void otherEncodingsArriveAsUtf8() {
    try (TestDatabase western = new TestDatabase(SERVER, "TEMPLATE template0 ENCODING WIN1252")) {
      western.execute("CREATE TABLE t (\"prix€\" text)");
      Shape shape = western.capture("t");
      western.execute("INSERT INTO t VALUES ('€é')");
      assertThat(western.events())
          .containsExactly(
              new LogRecorder.Changed(
                  shape.relation(), shape.layout(), null, Image.of(List.of("€é"))));
      assertThat(western.read(shape)).containsOnlyKeys(Image.of(List.of("€é")));
      assertThat(shape.columns().getFirst().order()).isEqualTo(Column.Order.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource({"WIN1252, e9", "SQL_ASCII, c3a9"})
  void textThatUtf8LacksFailsOnlyItsTable(String encoding, String accentedE) {
    try (TestDatabase odd = new TestDatabase(SERVER, "TEMPLATE template0 ENCODING " + encoding)) {
      odd.exclude("good", Set.of("hidden"));
      odd.execute("CREATE TABLE bad (c text)", "CREATE TABLE good (c text, hidden text)");
      Shape bad = odd.capture("bad");
      Shape good = odd.capture("good");
      String stray = "convert_from('\\x81', getdatabaseencoding())";
      String fine = "convert_from('\\x%s', getdatabaseencoding())".formatted(accentedE);

      odd.execute(
          "SELECT pg_logical_emit_message(true, %s, '')".formatted(stray),
          "INSERT INTO bad VALUES (%s)".formatted(stray),
          "INSERT INTO good VALUES (%s, %s)".formatted(fine, stray));

      String reason = CaptureProblems.badText(bad.name()).sentence();
      Slice row = Image.of(List.of("é"));
      assertThat(odd.events())
          .containsExactly(
              new LogRecorder.Altered(
                  bad.relation(), new Description.Refused(bad.name(), reason), true),
              new LogRecorder.Changed(good.relation(), good.layout(), null, row));
      assertThat(odd.read(good)).containsOnlyKeys(row);
      assertThatThrownBy(() -> odd.read(bad)).isInstanceOf(TableException.class).hasMessage(reason);
      assertThat(odd.source().admin().check()).isEmpty();

      odd.execute("DO $$ BEGIN EXECUTE format('CREATE TABLE %%I ()', %s); END $$".formatted(stray));
      assertThat(odd.source().admin().check())
          .singleElement()
          .matches(found -> found.remedy().endsWith("rename it"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"WIN1252", "SQL_ASCII"})
  void aNameThatUtf8LacksFailsOnlyItsTable(String encoding) {
    try (TestDatabase odd = new TestDatabase(SERVER, "TEMPLATE template0 ENCODING " + encoding)) {
      odd.execute("CREATE TABLE bad (c text)", "CREATE TABLE good (c text)");
      Shape bad = odd.capture("bad");
      Shape good = odd.capture("good");
      odd.execute(
          """
          DO $$ BEGIN EXECUTE format(
            'ALTER TABLE bad ADD %1$I int; CREATE TABLE %1$I (); CREATE SCHEMA %1$I; CREATE TABLE %1$I.t ();'
            'CREATE ROLE %1$I; CREATE SCHEMA theirs AUTHORIZATION %1$I',
            current_database() || convert_from('\\x81', getdatabaseencoding())); END $$
          """);
      odd.disconnect();

      var problem = CaptureProblems.illegible(bad.name());
      var refusal = new Description.Refused(bad.name(), problem.sentence());
      assertThat(odd.alterations(bad).getLast().now()).isEqualTo(refusal);
      odd.execute("INSERT INTO good VALUES ('x')");
      assertThat(odd.replay(good)).containsOnlyKeys(Image.of(List.of("x")));
      assertThat(odd.session().list()).map(Listing::name).containsExactly(bad.name(), good.name());
      assertThat(odd.session().capture(List.of(bad.name(), good.name())))
          .containsExactlyInAnyOrder(refusal, new Description.Usable(good));
      assertThat(odd.session().fingerprints(List.of(bad.relation(), good.relation()))).hasSize(1);
      assertThat(odd.source().admin().check()).contains(problem).noneMatch(found -> found.fatal());
      assertThat(odd.source().admin().setUpScript()).isNotEmpty();
      // Other databases see the role too.
      odd.execute(
          """
          DO $$ BEGIN EXECUTE format('ALTER ROLE %s RENAME TO %I', nspowner::regrole, current_database())
          FROM pg_namespace WHERE nspname = 'theirs'; END $$
          """);
    }
  }

  @Test
  void aMultibyteEncodingIsRefusedUnlessItsRiskIsAccepted() {
    try (TestDatabase eastern = new TestDatabase(SERVER, "TEMPLATE template0 ENCODING EUC_JP")) {
      assertThatThrownBy(eastern::session).hasMessageContainingAll("EUC_JP", "unconvertible_text");
      eastern.disconnect();
      eastern.acceptedRisks.add("unconvertible_text");
      eastern.execute("CREATE TABLE t (c text)");
      Shape shape = eastern.capture("t");
      eastern.execute("INSERT INTO t VALUES ('潮')");
      assertThat(eastern.replay(shape))
          .isEqualTo(eastern.read(shape))
          .containsOnlyKeys(Image.of(List.of("潮")));

      eastern.execute("INSERT INTO t VALUES (convert_from('\\xfefe', 'EUC_JP'))");
      assertPassedOver(eastern, shape, "cannot be converted");
    }
  }

  @Test
  @Tag("long")
  void aRowThatPostgresCannotPrintStopsNoOtherTable() {
    database.execute("CREATE TABLE t (c bytea)");
    Shape shape = database.capture("t");
    database.execute("INSERT INTO t VALUES (repeat(repeat('x', 1000), 540000)::bytea)");
    assertPassedOver(database, shape, "t has a row of over 1 GB");
  }

  private static void assertPassedOver(TestDatabase database, Shape shape, String reason) {
    database.execute("INSERT INTO t VALUES (NULL)");
    assertThat(database.events())
        .hasSize(2)
        .first()
        .isInstanceOfSatisfying(
            LogRecorder.Marked.class,
            marked -> assertThat(Mark.decode(marked.mark())).isInstanceOf(Mark.Unsent.class));
    assertThat(database.events()).isEmpty();
    assertThatThrownBy(() -> database.read(shape))
        .isInstanceOf(TableException.class)
        .hasMessageContaining(reason);
  }
}

package dev.tidemark.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogRecorder.Altered;
import dev.tidemark.testing.PostgresServer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A type whose text cannot be trusted is found inside any other. */
class NestedTypesIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  private static final String TYPES =
      """
      CREATE DOMAIN named AS %s;
      CREATE TYPE pair AS (n int, named named);
      CREATE TYPE span AS RANGE (subtype = %1$s, multirange_type_name = spans);
      CREATE TABLE template (pairs pair[]);
      """;

  @AutoClose private final TestDatabase database = new TestDatabase(SERVER);

  @ParameterizedTest
  @ValueSource(strings = {"named[]", "pair", "span", "spans[]", "template", "pg_namespace"})
  void aColumnThatHoldsANameFailsItsTable(String type) {
    database.execute(
        TYPES.formatted("regclass"),
        "CREATE TABLE t (v %s)".formatted(type),
        "ALTER TABLE t REPLICA IDENTITY FULL");

    assertThat(database.describe("t").toString()).contains("prints other objects' names");
    assertThat(database.source().admin().check().toString())
        .contains("column v of public.t prints");
  }

  @Test
  void moneyWithoutTwoDecimalsFailsItsTableAtAnyDepthAndWhenItIsAdded() {
    assumeThat(database.query("SELECT 1 FROM pg_collation WHERE collname = 'ja_JP.utf8'"))
        .isNotNull();
    database.execute("ALTER DATABASE " + database.name + " SET lc_monetary = 'ja_JP.utf8'");
    database.disconnect();
    database.execute(
        TYPES.formatted("money"),
        "CREATE TABLE nested (v pair[])",
        "ALTER TABLE nested REPLICA IDENTITY FULL",
        "CREATE TABLE t (id int)");
    Shape shape = database.capture("t");

    database.execute("ALTER TABLE t ADD price money");

    assertThat(database.describe("nested").toString()).contains("money_scale");
    assertThat(database.source().admin().check().toString()).contains("column v of public.nested");
    assertThat(database.alterations(shape).getLast().now().toString()).contains("money_scale");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD ATTRIBUTE zip int", "DROP ATTRIBUTE street"})
  void aChangeReachesAColumnThroughTheChildOfATypedTable(String change) {
    database.execute(
        "CREATE TYPE address AS (street text, town text)",
        "CREATE TABLE sites OF address",
        "CREATE TABLE depots () INHERITS (sites)",
        "CREATE TABLE t (site depots)");
    Shape shape = database.capture("t");

    database.execute("ALTER TYPE address " + change + " CASCADE");

    assertThat(database.alterations(shape)).anyMatch(Altered::imagesChanged);
  }

  @Test
  void aTableFailsWhenANameComesIntoItsColumnsType() {
    database.execute(TYPES.formatted("int"), "CREATE TABLE t (v template)");
    Shape shape = database.capture("t");

    database.execute("ALTER TYPE pair ADD ATTRIBUTE source regproc");

    assertThat(database.alterations(shape).getLast().now()).isInstanceOf(Description.Refused.class);
  }
}

package dev.tidemark.merge.shard;

import static dev.tidemark.merge.shard.ScriptedTable.PLACEMENT;
import static dev.tidemark.merge.shard.ScriptedTable.capture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start mark with other settings than the emitted rows have. */
class ChangedSettingsTest {
  private ScriptedShard shard;
  private ScriptedTable table;

  @BeforeEach
  void takeAShard(@TempDir Path spills) {
    shard = new ScriptedShard(spills);
    table = new ScriptedTable(shard);
  }

  @Test
  void rowsAreDeletedAsTheyWereEmittedBeforeDecimalsBecomeStrings() {
    changeDecimalStrings("numeric(8,2)");
    shard.insert("2.50");
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().settings().decimalStrings()).isFalse();
    assertThat(shard.lane().eventsTo()).isNull();
    assertThat(shard.earlyChanges).isOne();
  }

  @Test
  void aTableWithNoDecimalKeepsItsRows() {
    changeDecimalStrings("text");

    assertThat(shard.lane().retracting()).isFalse();
    assertThat(shard.lane().settings().decimalStrings()).isTrue();
  }

  @Test
  void rowsAreDeletedUnderTheirFormerKeysBeforeTheyGetNewOnes() {
    Settings former = Fixtures.settings(Format.DEBEZIUM, false, false, false, false);
    List<Column> bits = List.of(Samples.column("c", "bit varying"));
    table.capture = capture(PLACEMENT, former, bits, List.of(0));
    table.goLive();
    shard.insert("01");
    table.start(capture(PLACEMENT, former.withKeys("p", false), bits, List.of(0)), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().settings()).isEqualTo(former.completedFor(PLACEMENT.topic()));
  }

  @Test
  void rowsAreDeletedUnderTheirFormerKeysBeforeThoseGetASchema() {
    List<Column> columns = table.capture.shape().columns();
    Settings bare =
        Fixtures.settings(Format.DEBEZIUM, false, false, false, false).withKeys("p", false);
    Settings wrapped =
        Fixtures.settings(Format.DEBEZIUM, false, true, false, false).withKeys("p", false);
    table.capture = capture(PLACEMENT, bare, columns, List.of(0));
    table.goLive();
    shard.insert("a");
    table.start(capture(PLACEMENT, wrapped, columns, List.of(0)), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsAreDeletedUnderTheirFormerKeysBeforeThoseGetAPrecision(boolean compact) {
    List<Column> columns = List.of(Samples.column("c", "numeric(18,0)"));
    Settings older =
        new Settings(
            Format.DEBEZIUM,
            false,
            true,
            false,
            false,
            compact,
            false,
            "p",
            false,
            false,
            false,
            false);
    Settings newer =
        new Settings(
            Format.DEBEZIUM,
            false,
            true,
            false,
            false,
            compact,
            false,
            "p",
            false,
            true,
            false,
            false);
    table.capture = capture(PLACEMENT, older, columns, List.of(0));
    table.goLive();
    shard.insert("1");
    table.start(capture(PLACEMENT, newer, columns, List.of(0)), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().settings()).isEqualTo(older);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsWithPlainKeysAreDeletedUnderThoseBeforeTheyGetNewOnes(boolean hadSchemas) {
    List<Column> columns = table.capture.shape().columns();
    Settings old = Fixtures.settings(Format.DEBEZIUM, false, hadSchemas, false, false);
    Settings next = Fixtures.settings(Format.DEBEZIUM, false, !hadSchemas, false, false);
    table.capture = capture(PLACEMENT, old, columns, List.of(0));
    table.goLive();
    shard.insert("a");
    table.start(capture(PLACEMENT, next, columns, List.of(0)), true);
    shard.settle();

    assertThat(shard.lane().retracting()).isTrue();
    assertThat(shard.lane().settings()).isEqualTo(old.completedFor(PLACEMENT.topic()));
  }

  @Test
  void rowsThatAFreshCopyLeftStandingAreTruncatedOnceTheFormatCan() {
    table.capture = debezium("text", false);
    table.goLive();
    shard.insert("old");
    shard.mark(Fixtures.freshCopy(PLACEMENT, 0, true));
    table.capture = capture(PLACEMENT, Format.JSON, "c");
    table.goLive();
    shard.insert("new");
    table.start(table.capture, true);
    shard.settle();

    assertThat(table.values()).containsExactly("old", "truncate", "new");
  }

  private void changeDecimalStrings(String type) {
    table.capture = debezium(type, false);
    table.goLive();
    shard.insert("1.50");
    table.start(debezium(type, true), true);
    shard.settle();
  }

  private static Capture debezium(String type, boolean decimalStrings) {
    Settings settings = Fixtures.settings(Format.DEBEZIUM, false, false, false, decimalStrings);
    return capture(PLACEMENT, settings, List.of(Samples.column("c", type)), List.of());
  }
}

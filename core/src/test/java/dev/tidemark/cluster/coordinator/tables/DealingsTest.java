package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.RowHashes;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Session.Listing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key of a debezium table with four lanes changes. A key is written as "id name type, …". */
class DealingsTest {
  private static final int LANES = 4;
  private static final int LOOKS = 5;

  private static final TableName TABLE = new TableName("public", "t");
  private static final String NARROW = "1 id integer";
  private static final String WIDE = "1 id integer, 2 depot integer";

  private final FakeWorld world = new FakeWorld();
  private TableReconciler reconciler = coordinator("");
  private boolean keyedRoot = true;
  private long nowMillis;

  /** In a row, # stands for each of many numbers. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 id integer                     | #                    | 1 id integer, 2 depot integer    | #,7
          1 a integer, 2 b integer         | #,7                  | 1 z integer, 2 b integer         | #,7
          1 id integer                     | #                    | 5 id numeric(9)                  | #.00
          1 at timestamp without time zone | #-01-02 03:04:05.6   | 1 at timestamp with time zone    | #-01-02 03:04:05.6+00
          1 at timestamp(0) with time zone | #-01-02 03:04:05+00  | 1 at timestamp without time zone | #-01-02 03:04:05
          1 at date                        | #-01-02 BC           | 1 at timestamp with time zone    | #-01-02 00:00:00+00 BC
          1 at timestamp without time zone | #-01-02 00:00:00     | 1 at date                        | #-01-02
          """)
  void rowsKeepTheirLanes(String key, String row, String nextKey, String nextRow) {
    List<Integer> before = lanes(define(key), row);

    assertThat(before).contains(0, 1, 2, 3);
    assertThat(lanes(define(nextKey), nextRow)).isEqualTo(before);
  }

  @Test
  void rowsKeepTheirLanesThoughTheTableHasNoKeyInBetween() {
    List<Integer> before = lanes(define(NARROW), "#");
    assertThat(define(new Listing(TABLE, 7, 1, 1, 0), NARROW, 0)).isInstanceOf(Mark.Refuse.class);
    assertThat(lanes(define(WIDE), "#,7")).isEqualTo(before);
  }

  @Test
  void aNamesakeDealsAsATableThatTheCatalogHasLetGo() {
    List<Integer> before = lanes(define(NARROW), "#");
    world.lanes.clear();
    revise(record -> TableRecord.ofBuried(List.of(Tombstone.of(record.placement(), List.of()))));

    assertThat(lanes(define(new Listing(TABLE, 8, 1, 1, 0), WIDE, 2), "#,7")).isEqualTo(before);
  }

  @Test
  void aTableThatIsSwappedInMayHaveAnotherNameForTheKey() {
    List<Integer> before = lanes(define(NARROW), "#");

    assertThat(lanes(define(new Listing(TABLE, 8, 1, 1, 0), "1 number integer", 1), "#"))
        .isEqualTo(before);
  }

  @Test
  void aLaterKeyKeepsTheFirstDealingThoughTheCatalogHasLostIt() {
    List<Integer> before = lanes(define(NARROW), "#");
    define(WIDE);
    forgetTheDealing();

    assertThat(lanes(define(WIDE), "#,7")).isEqualTo(before);
  }

  @Test
  void aRenameBesideADropInTheStopForAnUpgradeMovesNoRow() {
    Capture wide = ((Mark.Start) define("2 id integer")).capture();
    List<Column> columns =
        List.of(Samples.column("gone", "text").withId(1), wide.shape().columns().getFirst());
    Shape old = new Shape(TABLE, 7, 1, columns, List.of(1), List.of());
    RowHashes hashes = RowHashes.choose(old, wide.placement(), List.of());
    forgetTheDealing();
    world.schemas.clear();
    alter(new Listing(TABLE, 7, 1, 1, 0), "2 number integer", 1);
    world.tell(
        new Lane(new Capture(old, wide.placement(), wide.settings(), List.of(), hashes), 0)
            .describingEarly(1, world.shapes.get(TABLE)));

    assertThat(define("2 number integer"))
        .isInstanceOfSatisfying(
            Mark.Start.class,
            start -> assertThat(start.capture().hashes().lane()).containsExactly(2));
  }

  @Test
  void aRenameBesideADropInTheStopForAnUpgradeMovesNoRowOfATableThatAnEarlierReleaseBegan() {
    List<Integer> before = lanes(define(NARROW), "#");
    forgetTheDealing();
    reconciler = coordinator("");

    assertThat(settle()).isEmpty();
    assertThat(lanes(define(WIDE), "#,7")).isEqualTo(before);
  }

  @Test
  void aNewLeafFollowsARenameThatComesWithIt() {
    reconciler = coordinator("output.topic = 'n.{root}'");
    List<Integer> before = lanes(define(leaf("old", 7), NARROW, 1), "#");
    alter(leaf("old", 7), "1 number integer", 1);

    assertThat(lanes(define(leaf("new", 8), "1 number integer", 1), "#")).isEqualTo(before);
  }

  @Test
  void aNewLeafFollowsARenameThatNoLeafHasSeen() {
    reconciler = coordinator("output.topic = 'n.{root}'");
    List<Integer> before = lanes(define(leaf("old", 7), WIDE, 2), "#,7");

    assertThat(lanes(define(leaf("new", 8), "1 id integer, 2 zone integer", 2), "#,7"))
        .isEqualTo(before);
  }

  @Test
  void theFirstLeafDealsAsThePlainTableInItsTopicDid() {
    reconciler = coordinator("tables.'public.t_*' = { topic = 'n.t', partitions = 4 }");
    Listing staging = new Listing(new TableName("public", "t_load"), 6, 1, 1, 0);
    List<Integer> before = lanes(define(staging, NARROW, 1), "#");
    world.tables.remove(staging.name());

    assertThat(lanes(define(leaf("t_1", 8), WIDE, 2), "#,7")).isEqualTo(before);
  }

  @Test
  void theFirstLeafDoesNotDealAsATableWhoseRowsAnEarlierReleaseHasDealtOut() {
    reconciler = coordinator("tables.'public.t*' = { topic = 'n.t', partitions = 4 }");
    List<Integer> before = lanes(define(WIDE), "#,7");
    define(new Listing(new TableName("public", "t_load"), 6, 1, 1, 0), NARROW, 1);
    forgetTheDealing();

    assertThat(lanes(define(WIDE), "#,7")).isEqualTo(before);
  }

  @Test
  void theCatalogHoldsOnToARecordThatANamesakeWouldNeed() {
    define(NARROW);
    assertThat(world.tables().get(TABLE).hasOwnDealing()).isFalse();
    define(WIDE);
    assertThat(world.tables().get(TABLE).hasOwnDealing()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        NARROW + "| # |" + WIDE,
        "1 a integer, 2 b integer | #,7 | 1 z integer, 2 b integer"
      })
  void noRowMovesIfTheKeyChangesWhileTheCatalogHasNoRecord(String key, String row, String nextKey) {
    List<Integer> before = lanes(define(key), row);
    forgetTheDealing();

    assertThat(lanes(define(nextKey), "#,7")).isEqualTo(before);
  }

  @Test
  void aNewLeafDealsItsKeysOutAsItsSiblingsDo() {
    reconciler = coordinator("output.topic = 'n.{root}'");
    List<Integer> before = lanes(define(leaf("one", 7), NARROW, 1), "#");

    assertThat(lanes(define(leaf("two", 8), WIDE, 2), "#,7")).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        WIDE + "|" + NARROW,
        NARROW + "| 2 code text",
        "1 sum money | 1 sum numeric",
        "1 id numeric(10,0) | 1 id numeric(12,1)"
      })
  void aKeyThatWouldMoveThemStopsTheTableUntilItIsRestored(String key, String nextKey) {
    define(key);

    assertThat(define(nextKey))
        .isInstanceOfSatisfying(
            Mark.Refuse.class, mark -> assertThat(mark.reason()).contains("another topic"));
    assertThat(define(key)).isInstanceOf(Mark.Start.class);
  }

  @Test
  void aTopicThatItHasLeftWillNotDo() {
    define(WIDE);
    TableRecord first = world.tables().get(TABLE);
    TableRecord moved =
        first
            .movedTo(first.placement().withTopic("next.t"), TableRecord.Leaving.ABANDON, 0)
            .arrived();
    world.write(List.of(moved.withVersion(first.version() + 1)));
    world.lanes.clear();
    reconciler = coordinator("tables.'public.*'.topic = 'next.{table}'");
    define(WIDE);
    define(NARROW);
    reconciler = coordinator("");
    settle();

    assertThat(world.tables().get(TABLE).placement().topic()).isEqualTo("next.t");
  }

  @Test
  void aFailedTableGoesOnOnceItHasAnotherTopic() {
    define(WIDE);
    define(NARROW);
    reconciler = coordinator("tables.'public.*'.topic = 'next.{table}'");
    settle();

    TableRecord moved = world.tables().get(TABLE);
    assertThat(moved.placement().topic()).isEqualTo("next.t");
    assertThat(Dealings.objection(moved)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'1 id integer, 2 depot integer', 2", "3 code text, 1"})
  void leavesThatHaveDealtOtherwiseStopOnceTheirRootHasAKey(String ownKey, int columns) {
    reconciler = coordinator("output.topic = 'n.{root}'");
    keyedRoot = false;
    define(leaf("one", 7), NARROW, 1);
    define(leaf("two", 8), ownKey, columns);
    changeTheRoot(true);

    assertThat(define(leaf("two", 8), WIDE, 2)).isInstanceOf(Mark.Refuse.class);
  }

  @Test
  void inAFormatWithTruncatesAnyKeyGoes() {
    reconciler = coordinator("tables.'public.*'.format = 'json'");
    define(WIDE);

    assertThat(define(NARROW)).isInstanceOf(Mark.Start.class);
  }

  private void forgetTheDealing() {
    revise(record -> record.name().equals(TABLE) ? record.withDealing(null) : record);
  }

  /** As after the move with which each leaf leaves and joins again. */
  private void changeTheRoot(boolean keyed) {
    keyedRoot = keyed;
    revise(leaf -> leaf.with((TableRecord.Admission) null));
  }

  private void revise(UnaryOperator<TableRecord> change) {
    world.write(
        world.tables().values().stream()
            .map(record -> change.apply(record).withVersion(record.version() + 1))
            .toList());
  }

  private Listing leaf(String name, long relation) {
    Attachment attached = new Attachment(100, name, false, keyedRoot);
    return new Listing(
        new TableName("public", name), relation, 1, 1, 0, false, List.of(TABLE), attached);
  }

  private Mark define(String key) {
    return define(new Listing(TABLE, 7, 1, 1, 0), key, key.split(", ", -1).length);
  }

  /** Gives the table this definition, and returns the mark that follows. */
  private Mark define(Listing table, String definition, int keyColumns) {
    alter(table, definition, keyColumns);
    return IntStream.range(0, LOOKS)
        .mapToObj(_ -> look())
        .flatMap(List::stream)
        .filter(mark -> mark.placement().table().equals(table.name()))
        .filter(mark -> !(mark instanceof Mark.Revive))
        .findFirst()
        .orElseThrow();
  }

  private void alter(Listing table, String definition, int keyColumns) {
    List<Column> columns = new ArrayList<>();
    for (String column : definition.split(", ", -1)) {
      String[] words = column.split(" ", 3);
      columns.add(Samples.column(words[1], words[2]).withId(Integer.parseInt(words[0])));
    }
    List<Integer> key = IntStream.range(0, keyColumns).boxed().toList();
    Shape shape =
        new Shape(table.name(), table.relation(), definition.hashCode(), columns, key, List.of());
    world.tables.put(table.name(), table);
    world.shapes.put(table.name(), shape.withAttachment(table.attachment()));
    world.lanes.computeIfPresent(
        table.name(),
        (_, lanes) ->
            lanes.stream().map(lane -> FakeWorld.with(lane, TableState.PENDING, 5, 0)).toList());
  }

  private static List<Integer> lanes(Mark start, String row) {
    return IntStream.range(2000, 2050)
        .mapToObj(number -> Samples.image(row.replace("#", "" + number).split(",", -1)))
        .map(image -> ((Mark.Start) start).capture().hasher().lane(image, LANES))
        .toList();
  }

  private List<Mark.ForTable> settle() {
    return IntStream.range(0, LOOKS).mapToObj(_ -> look()).flatMap(List::stream).toList();
  }

  private List<Mark.ForTable> look() {
    reconciler.step(nowMillis += 5000);
    world.heartbeat();
    return world.merge();
  }

  private TableReconciler coordinator(String more) {
    String config =
        """
        name = 'n'
        kafka.bootstrap = 'k:1'
        source.url = 'store://s:1'
        output.format = 'debezium'
        tables.'public.*'.partitions = 4
        """;
    return new TableReconciler(world, Config.parse(config + more), LANES, world, world, world);
  }
}

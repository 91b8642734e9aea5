package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Samples;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The reading of an earlier catalog, and the steps that need more than a change of form. */
class OldStateTest {
  private static final Config CONFIG =
      Config.parse("name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'");
  private static final String PLACEMENT =
      "'placement':{'table':{'schema':'public','table':'t'},'topic':'p.public.t','shared':false,'shards':[0]}";
  private static final String ROUTE = "'routes':[{'relation':7," + PLACEMENT + "}]";

  @ParameterizedTest
  @CsvSource({"3, 7", "4, 0"})
  void aRouteOutlastsARestoreOnlyIfItsWriterWentOnByIt(int version, long relation) {
    ObjectNode folded =
        OldCatalog.fold(
            log(
                0,
                record(1, "{" + binding(1) + "," + ROUTE + "}"),
                record(version, "{" + binding(2) + "}")));

    assertThat(folded.at("/binding/epoch").asInt()).isEqualTo(2);
    assertThat(folded.at("/routes/0/relation").asLong()).isEqualTo(relation);
  }

  @Test
  void aSnapshotReplacesAllBeforeItAndVoidsWhatWasNotBasedOnIt() {
    Slice snapshot = record(3, "{" + binding(1) + ",'basis':8,'snapshot':{'archived':'AQ=='}}");
    Slice stale = record(3, "{'basis':8," + ROUTE + "}");

    ObjectNode folded = OldCatalog.fold(log(8, record(2, "{" + ROUTE + "}"), snapshot, stale));

    assertThat(folded.path("routes")).isEmpty();
    assertThat(folded.at("/snapshot/archived").asString()).isEqualTo("AQ==");
  }

  @Test
  void aCatalogThatLacksItsBeginningIsRefused() {
    assertThatThrownBy(() -> OldCatalog.fold(log(1, record(2, "{" + ROUTE + "}"))))
        .isInstanceOf(RefusedException.class);
  }

  @Test
  void aCatalogThatLacksItsEndOrThatAShardHasYetToFollowIsRefused() {
    Map<Long, Slice> records = log(0, record(4, "{" + binding(2) + "}"));
    OldShard shard = shard(Trees.object());
    OldData old =
        new OldData(CONFIG, OldCatalog.fold(records), List.of(shard), List.of(), (_, _, _) -> {});
    shard.merger().put("epoch", 2);

    NoPendingLoss.require(old, records, List.of(tree("{'offset':1,'epoch':1}")));
    assertThatThrownBy(
            () -> NoPendingLoss.require(old, records, List.of(tree("{'offset':1,'epoch':2}"))))
        .hasMessageContaining("lost records of the catalog");
    shard.merger().put("epoch", 1);
    assertThatThrownBy(() -> NoPendingLoss.require(old, records, List.of()))
        .hasMessageContaining("has yet to follow a restore");
  }

  @Test
  void keptRowsAreCountedInTheirTombstoneAndInANamesakeThatHasYetToStart() {
    ObjectNode catalog =
        tree(
            "{'tombstones':[{"
                + PLACEMENT
                + ",'relations':[7],'seqs':[5],'earlySeqs':[0],'leavesRows':true}]}");
    OldShard shard = shard(tree("{" + PLACEMENT + ",'ledger':{'seq':5,'firstSeq':6}}"));
    ObjectNode last =
        tree(
            "{'last_report':{'epoch':2,'lanes':[{'table':'public.t','lane':0,'format':'json','seq':5,"
                + "'first_seq':3,'rows':3,'digest':'ffffffffffffffff0000000000000002'}]}}");

    new CountedKeptRows()
        .apply(new OldData(CONFIG, catalog, List.of(shard), List.of(last), (_, _, _) -> {}));

    String counted = "\"firstSeq\":3,%s\"digest\":{\"rows\":3,\"high\":-1,\"low\":2}";
    assertThat(catalog.at("/tombstones/0/kept").toString())
        .contains(counted.formatted("\"seq\":5,"));
    assertThat(catalog.at("/tombstones/0/epoch").asInt()).isEqualTo(2);
    assertThat(shard.lanes().getFirst().path("ledger").toString()).contains(counted.formatted(""));
  }

  @ParameterizedTest
  @CsvSource({
    "bigint, 1, true",
    "bit varying, 01, false",
    "interval, 1 day, false",
    "integer[], {1}, false",
    "numeric, 1.5, false",
    "numeric, Infinity, false",
    "numeric, NaN, true",
    "'numeric(6,2)', 1.50, false",
    "'numeric(6,2)', 1.50, true",
    "double precision, 1.5, true",
    "double precision, -Infinity, false",
    "timestamp without time zone, 2027-01-05 14:02:23, true",
    "timestamp without time zone, 294200-01-01 00:00:00, false",
    "timestamp without time zone, 294276-12-31 23:59:59, false",
    "timestamp(3) without time zone, 294200-01-01 00:00:00, false"
  })
  void aTableGetsNewKeysIfItsRowsHaveOtherBytesUnderThem(
      String type, String value, boolean schemas) {
    Settings settings = Fixtures.settings(Format.DEBEZIUM, false, schemas, false, false);
    Capture plain = capture(settings, type);
    Slice oldKey = key(plain, value);
    ObjectNode lane = tree("{" + PLACEMENT + "}").set("capture", Trees.of(plain));
    lane.withObject("/capture/settings").remove(List.of("pipeline", "plainKeys"));
    OutputKeys topic =
        (_, _, keys) ->
            keys.accept(new TopicReader.Stored(0, Slice.utf8("public.t"), 1, 1, null, oldKey));
    OldData old = new OldData(CONFIG, Trees.object(), List.of(shard(lane)), List.of(), topic);

    new DistinctKeys().apply(old);

    Capture upgraded = Trees.as(lane.get("capture"), Capture.class);
    boolean differs = !key(capture(settings.withKeys("p", false), type), value).equals(oldKey);
    assertThat(key(upgraded, value)).isEqualTo(oldKey);
    assertThat(upgraded.settings().plainKeys()).isEqualTo(differs);
    assertThat(old.risks()).hasSize(upgraded.settings().plainKeys() ? 1 : 0);
  }

  @Test
  void aTableGetsNewKeysIfAKeyWithOtherBytesMayHaveExpired() {
    Capture plain =
        capture(Fixtures.settings(Format.DEBEZIUM, false, false, false, false), "numeric");
    ObjectNode lane = tree("{" + PLACEMENT + "}").set("capture", Trees.of(plain));
    lane.withObject("/capture/settings").remove(List.of("pipeline", "plainKeys"));
    OldData old =
        new OldData(
            CONFIG,
            Trees.object(),
            List.of(shard(lane)),
            List.of(),
            new OutputKeys() {
              @Override
              public void read(String topic, int partition, Consumer<TopicReader.Stored> records) {}

              @Override
              public boolean hasExpired(String topic, int partition) {
                return true;
              }
            });

    new DistinctKeys().apply(old);

    assertThat(Trees.as(lane.get("capture"), Capture.class).settings().plainKeys()).isTrue();
    assertThat(old.risks()).hasSize(1);
  }

  private static Capture capture(Settings settings, String type) {
    return Samples.capture(
        Samples.placement("p", "t", 0), settings, List.of(Samples.column("k", type)), List.of(0));
  }

  private static Slice key(Capture capture, String value) {
    return new DebeziumCodec(capture).keys().apply(Samples.image(value));
  }

  private static OldShard shard(ObjectNode lane) {
    OldShard shard = new OldShard(0, Trees.object(), Trees.object());
    shard.merger().putArray("lanes").add(lane);
    return shard;
  }

  private static String binding(int epoch) {
    return "'binding':{'address':'a','identity':'i','epoch':" + epoch + "}";
  }

  private static Map<Long, Slice> log(long firstOffset, Slice... records) {
    Map<Long, Slice> log = new TreeMap<>();
    for (Slice record : records) {
      log.put(firstOffset + log.size(), record);
    }
    return log;
  }

  private static Slice record(int version, String json) {
    return Slice.of(
        version < 3
            ? Envelope.sealJson(version, tree(json))
            : Envelope.sealCompressedJson(version, tree(json)));
  }

  private static ObjectNode tree(String json) {
    return (ObjectNode) JsonMapper.shared().readTree(json.replace('\'', '"'));
  }
}

package dev.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.TableColumns;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The steps for what 0.6.0 and 0.7.0 stored of a partition with {@code on_drop = "keep"}. */
class KeptRowsTest {
  private static final TableName LEAF = new TableName("public", "leaf");
  private static final TableName ROOT = new TableName("public", "root");
  private static final String PLACEMENT =
      "'placement':{'table':{'schema':'public','table':'leaf'},'topic':'root','shared':true,"
          + "'shards':[0],'parents':[{'schema':'public','table':'root'}],'tie':'ROOT'}";

  private final ObjectNode lane =
      tree(
          "{"
              + PLACEMENT
              + ",'work':{'is':'Live'},'output':{'rows':'STANDING','capture':{'shape':{'relation':7},"
              + "'settings':{'format':'DEBEZIUM','keepOnDrop':true}}}}");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "/copy/terms | {'mode':'REPLACE'} | being replaced",
        "/copy | {'cutOff':{}} | being replaced",
        "/output | {'keptSeq':9} | being replaced",
        "/output/count/records | {'earlier':[{}]} | has come back",
        "/work | {'is':'Failed','reason':'run tidemark resnapshot --keep-rows'} | awaits an answer",
        "/output/capture/settings | {'formerKey':{}} | has lost",
        "/output | {'rows':'DROPPED'} | until it is retired",
        "/output | {'inherited':{}} | until it is retired"
      })
  void aLaneThatOnlyTheOldReleaseCanLeadOnIsRefusedByName(String at, String members, String why) {
    lane.withObject(at).setAll(tree(members));

    assertThatThrownBy(() -> new UnfinishedLanes().apply(data("")))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("public.leaf", why, "with the old release");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'work':{'is':'Copying'},'copy':{'terms':{'mode':'REPAIR'}}}",
        "{'work':{'is':'Retired'},'output':{'rows':'DROPPED','capture':{'settings':{'keepOnDrop':true}}}}",
        "{'output':{'rows':'DROPPED','capture':{'settings':{}}}}"
      })
  void aLaneThatIsLiveRepairingRetiredOrNotKeptGoesOn(String members) {
    lane.setAll(tree(members));

    assertThatCode(() -> new UnfinishedLanes().apply(data(""))).doesNotThrowAnyException();
  }

  @Test
  void aKeptTableThatHasGoneInTheStopNeedsConsent() {
    assertThat(risksWith(new TableColumns(7, LEAF, List.of(ROOT), List.of(), false))).isEmpty();
    assertThat(risksWith()).singleElement().asString().contains("public.leaf", "run the old nodes");
    assertThat(risksWith(new TableColumns(7, LEAF, List.of()))).as("once detached").hasSize(1);
  }

  @Test
  void ignoreIsPutInForceInTheCheckpointAndInOneMoreReport() {
    OldData old = data("output.format = 'debezium'\ntables.'public.root'.on_drop = 'ignore'");

    new DropSettings().apply(old);
    new GoneTables((_, _) -> new PresentSource.Answer(List.of(), true)).apply(old);

    assertThat(Trees.as(lane.at("/output/capture/settings"), Settings.class))
        .matches(settings -> settings.ignoresDrops() && settings.stopOnSchemaChange());
    assertThat(correction(old))
        .hasValue(
            tree(
                "{'version':2,'pos':5,'full':false,'lanes':[{'table':'public.leaf','lane':0,"
                    + "'ignores_drops':true,'stop_on_schema_change':true}]}"));
    assertThat(old.risks()).as("of a drop in the stop, which is ignored too").isEmpty();
  }

  @Test
  void ignoreIsRefusedForAPartitionOfAnotherFormat() {
    OldData old = data("tables.'public.root' = {format = 'debezium', on_drop = 'ignore'}");

    assertThatThrownBy(() -> new DropSettings().apply(old))
        .isInstanceOf(RefusedException.class)
        .hasMessageContainingAll("public.leaf", "needs the debezium format");
  }

  @Test
  void theDefaultNeedsNoChangeOfSettings() {
    OldData old = data("output.format = 'debezium'");

    new DropSettings().apply(old);

    assertThat(correction(old)).isEmpty();
    assertThat(Trees.as(lane.at("/output/capture/settings"), Settings.class))
        .isEqualTo(Settings.of(Format.DEBEZIUM));
  }

  @ParameterizedTest
  @CsvSource({"true, 40, 40", "true, 0, 30", "false, 40, 1"})
  void onlyALaneThatKeptRowsHasSeqsThatNoDeleteMayReach(boolean keeps, long stored, long ownSeq) {
    lane.withObject("/output/capture/settings").put("keepOnDrop", keeps);
    lane.withObject("/output").setAll(tree("{'freshSeq':30,'emitter':{'firstSeq':50}}"));
    lane.withObject("/output").put("ownSeq", stored);

    new LeftRows().apply(data(""));

    assertThat(lane.at("/output/ownSeq").asLong()).isEqualTo(ownSeq);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "0, false"})
  void aRetiredLaneClosesItsNameIfItHasRows(int rows, boolean closes) {
    lane.withObject("/work").put("is", "Retired");
    lane.withObject("/output/count").put("is", "Exact");
    lane.withObject("/output/emitter/digest").put("rows", rows);
    OldData old = data("");

    new LeftRows().apply(old);

    assertThat(lane.at("/output/left").asBoolean(false)).isEqualTo(closes);
    assertThat(lane.at("/work/excluded").asBoolean()).isFalse();
    assertThat(correction(old).isPresent()).isEqualTo(closes);
  }

  private static Optional<ObjectNode> correction(OldData old) {
    return old.shards().getFirst().reports().correction();
  }

  @Test
  void aMoveThatKeepsItsRowsStillLeavesThem() {
    assertThat(fold("KEEP").at("/tables/0/leaving").asString()).isEqualTo("ABANDON");
  }

  @Test
  void aMoveThatAsksAboutItsRowsIsRefused() {
    assertThatThrownBy(() -> fold("ASK")).hasMessageContaining("public.leaf awaits an answer");
  }

  private static ObjectNode fold(String leaving) {
    ObjectNode record = tree("{'tables':[{" + PLACEMENT + ",'leaving':'" + leaving + "'}]}");
    Slice stored = Slice.of(Envelope.sealCompressedJson(CatalogRecords.VERSION, record));
    return CatalogRecords.fold(convert -> Optional.of(convert.apply(stored)));
  }

  private List<String> risksWith(TableColumns... present) {
    OldData old = data("");
    new GoneTables((_, _) -> new PresentSource.Answer(List.of(present), true)).apply(old);
    return old.risks();
  }

  private OldData data(String settings) {
    String report =
        tree("{'version':1,'pos':5,'full':true,'lanes':[{'table':'public.leaf','lane':0}]}")
            .toString();
    OldShard shard =
        new OldShard(
            0, Trees.object(), Trees.object(), new OldReports(List.of(Slice.utf8(report))));
    shard.merger().putArray("lanes").add(lane);
    Config config =
        Config.parse(
            "name = 'p'\nkafka.bootstrap = 'k:1'\nsource.url = 'store://s:1'\n" + settings);
    return new OldData(config, Trees.object(), List.of(shard), List.of(), (_, _, _) -> {});
  }

  private static ObjectNode tree(String json) {
    return (ObjectNode) JsonMapper.shared().readTree(json.replace('\'', '"'));
  }
}

package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.testing.Programs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/** The catalog stays small however many tables have been dropped, and loses nothing by that. */
class CatalogArchiveIT extends OnOneBroker {
  private static final Catalog.Binding BINDING = Fixtures.binding("db:5432/d", "id", 3);

  @Test
  void tenYearsOfDailyPartitionsLeaveItFlatWhileAnotherNodeWrites() throws Exception {
    Catalog catalog = pipeline.catalog();
    catalog.bind(BINDING);
    AtomicBoolean done = new AtomicBoolean();
    try (Pipeline other = open()) {
      CompletableFuture<List<Route>> added =
          CompletableFuture.supplyAsync(() -> {
            List<Route> routes = new ArrayList<>();
            while (!done.get() && routes.size() < 600) {
              routes.addAll(other.catalog().add(List.of(route("kept", -1 - routes.size()))));
            }
            return routes;
          });

      for (int month = 0; month < 120; month++) {
        List<Route> days =
            IntStream.rangeClosed(30 * month + 1, 30 * month + 30)
                .mapToObj(day -> route("day", day))
                .toList();
        catalog.add(days);
        catalog.bury(
            days.stream()
                .map(day -> Tombstone.of(day.placement(), List.of(day.relation())))
                .toList());
        catalog.archive(Set.copyOf(catalog.tombstones().values()));
      }
      done.set(true);

      List<Route> kept = added.get();
      // A snapshot that meets another write is void, and a coordinator tries again in a few
      // seconds.
      catalog.archive(Set.copyOf(catalog.tombstones().values()));
      try (Pipeline late = open()) {
        for (Pipeline reader : List.of(pipeline, other, late)) {
          assertThat(reader.catalogLoss()).isEmpty();
          assertThat(reader.catalog().binding()).contains(BINDING);
          assertThat(reader.catalog().routes()).containsExactlyElementsOf(kept);
          assertThat(reader.catalog().tombstones()).hasSizeBetween(100, 200);
        }
      }
    }
    Programs.await(
        "the log is trimmed",
        () -> offset(OffsetSpec.latest()) - offset(OffsetSpec.earliest()) < 20);
  }

  @Test
  void anArchivedTableKeepsItsTopicFromATableOfAnotherName() throws Exception {
    Catalog catalog = pipeline.catalog();
    Placement first = archived();

    Placement rival =
        new Placement(new TableName("other", "day1"), first.topic(), false, List.of(0));

    assertThat(catalog.add(List.of(new Route(901, rival))).getFirst().placement().topic())
        .startsWith(first.topic() + "-");
    assertThat(catalog.add(List.of(new Route(902, first))).getFirst().placement()).isEqualTo(first);
  }

  @Test
  void aNameThatComesBackAndGoesAgainIsBuriedWithBothRelations() throws Exception {
    Catalog catalog = pipeline.catalog();
    Placement first = archived();

    catalog.add(List.of(new Route(902, first)));
    catalog.bury(List.of(Tombstone.of(first, List.of(902L))));

    assertThat(catalog.tombstones().get(first.table()).relations())
        .containsExactly(Samples.capture(first, Format.JSON).shape().relation(), 902L);
  }

  @Test
  void aNameThatComesBackStillKnowsTheTopicsThatItHadLeft() throws Exception {
    Placement own = archived();
    Placement attached =
        new Placement(own.table(), name + ".days", true, List.of(1)).withVersion(1, 100);
    end(attached, 105);

    pipeline.catalog().add(List.of(new Route(901, own)));

    var record = pipeline.catalog().tables().get(own.table());
    assertThat(record.placement().topic()).isEqualTo(attached.topic());
    assertThat(record.earlier()).containsExactly(own);
  }

  private void end(Placement table, long seq) throws Exception {
    LaneProgress lane = Samples.live(Samples.capture(table, Format.JSON), seq);
    byte[] report = ProgressJson.encode(Fixtures.report(0, 3, 9, 1, 0, false, List.of(lane)));
    send("schemas", ("{\"last_report\":" + new String(report, UTF_8) + "}").getBytes(UTF_8));
  }

  private Placement archived() throws Exception {
    Catalog catalog = pipeline.catalog();
    List<Route> days = IntStream.rangeClosed(1, 200).mapToObj(day -> route("day", day)).toList();
    Placement first = days.getFirst().placement();
    catalog.add(days);
    catalog.bury(
        days.stream().map(day -> Tombstone.of(day.placement(), List.of(day.relation()))).toList());
    end(first, 5);
    catalog.archive(Set.copyOf(catalog.tombstones().values()));
    assertThat(catalog.tombstones()).doesNotContainKey(first.table());
    return first;
  }

  private void send(String topic, byte[] value) throws Exception {
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes)) {
      var record = new ProducerRecord<byte[], byte[]>(name + "." + topic, 0, null, value);
      if (topic.equals("schemas")) {
        record.headers().add("pos", "9".getBytes(UTF_8));
      }
      producer.send(record).get();
    }
  }

  private long offset(OffsetSpec which) {
    TopicPartition catalog = new TopicPartition(name + "._catalog", 0);
    return admin
        .listOffsets(Map.of(catalog, which))
        .partitionResult(catalog)
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .offset();
  }

  private Pipeline open() {
    return Pipeline.open(new KafkaOptions(name, broker.bootstrap(), Map.of(), 2, false));
  }

  private Route route(String prefix, int relation) {
    TableName table = new TableName("public", prefix + relation);
    return new Route(relation, new Placement(table, name + "." + table, false, List.of(0)));
  }
}

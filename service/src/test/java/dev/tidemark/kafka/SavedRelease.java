package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.merge.delivery.Offsets;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The topics that {@code save-release.sh} has saved, and their way back into a broker. */
final class SavedRelease {
  static final String PIPELINE = "saved";

  record Stored(
      TopicPartition partition, long offset, Slice key, Slice value, List<Header> headers) {
    String header(String name) {
      return headers.stream()
          .filter(header -> header.key().equals(name))
          .map(header -> new String(header.value(), UTF_8))
          .findFirst()
          .orElse("");
    }
  }

  private final Map<TopicPartition, List<Stored>> partitions = new LinkedHashMap<>();

  /** Where each partition's output ended at its shard's last commit, then and now. */
  private final Map<TopicPartition, Long> savedEnds = new HashMap<>();

  private final Map<TopicPartition, Long> ends = new HashMap<>();
  private final Map<String, Uuid> ids = new HashMap<>();

  SavedRelease(String release) throws IOException {
    for (Stored record : read(release, "stopped.gz")) {
      partitions.computeIfAbsent(record.partition(), _ -> new ArrayList<>()).add(record);
      if (isCheckpoint(record) && record.key().text().equals("offsets")) {
        rewriteOffsets(record.value());
      }
    }
  }

  /**
   * Adds the journal that the release went on to write, as far as its marks that retire tables. It
   * is as if its relay and coordinator had run again, and no merger.
   */
  SavedRelease withUnreadRetireMarks(String release) throws IOException {
    Map<TopicPartition, List<Stored>> later = new HashMap<>();
    for (Stored batch : read(release, "journal.gz")) {
      List<Stored> journal = partitions.get(batch.partition());
      if (batch.offset() > journal.getLast().offset()) {
        List<Stored> waiting = later.computeIfAbsent(batch.partition(), _ -> new ArrayList<>());
        waiting.add(batch);
        if (new String(batch.value().toArray(), ISO_8859_1).contains("\"Retire\"")) {
          journal.addAll(waiting);
          waiting.clear();
        }
      }
    }
    return this;
  }

  static List<Stored> read(String release, String file) throws IOException {
    List<Stored> records = new ArrayList<>();
    Path path = Path.of("src/test/resources/releases", release, file);
    try (InputStream packed = new GZIPInputStream(Files.newInputStream(path))) {
      for (ByteReader in = new ByteReader(Slice.of(packed.readAllBytes())); in.hasMore(); ) {
        ByteWriter line = new ByteWriter(64);
        for (int next = in.readByte(); next != '\n'; next = in.readByte()) {
          line.writeByte(next);
        }
        String[] fields = line.slice().text().split(" ", -1);
        records.add(
            new Stored(
                new TopicPartition(fields[0], Integer.parseInt(fields[1])),
                Long.parseLong(fields[2]),
                fields[3].equals("-1") ? null : in.read(Integer.parseInt(fields[3])),
                fields[4].equals("-1") ? null : in.read(Integer.parseInt(fields[4])),
                Stream.of(fields[5].split(","))
                    .filter(header -> !header.isEmpty())
                    .map(header -> header.split("=", 2))
                    .<Header>map(pair -> new RecordHeader(pair[0], pair[1].getBytes(UTF_8)))
                    .toList()));
      }
    }
    return records;
  }

  /** How many records of output lie beyond their shard's last commit. */
  long tailRecords() {
    return partitions.values().stream().flatMap(List::stream).filter(this::isInTail).count();
  }

  /** Output goes first, as the checkpoints name its offsets. */
  void restore(Pipeline pipeline, Admin admin) throws ExecutionException, InterruptedException {
    pipeline.create();
    Map<String, Integer> widths = new HashMap<>();
    partitions.keySet().stream()
        .filter(at -> at.topic().contains(".public."))
        .forEach(at -> widths.merge(at.topic(), at.partition() + 1, Math::max));
    widths.putIfAbsent(PIPELINE + ".public.late", 1);
    List<NewTopic> tables = new ArrayList<>();
    widths.forEach((topic, width) ->
        tables.add(
            new NewTopic(topic, width, (short) 1)
                .configs(Map.of("segment.index.bytes", "131072"))));
    // A broker can leave a topic out of its list for a moment after it has been made.
    var created = admin.createTopics(tables);
    for (NewTopic table : tables) {
      ids.put(table.name(), created.topicId(table.name()).get());
    }
    admin
        .describeTopics(admin.listTopics().names().get())
        .allTopicNames()
        .get()
        .forEach((topic, description) -> ids.put(topic, description.topicId()));
    List<Stored> all = partitions.values().stream().flatMap(List::stream).toList();
    try (var plain = producer(pipeline, Map.of());
        var committing = producer(pipeline, Map.of("transactional.id", "restore"))) {
      committing.initTransactions();
      committing.beginTransaction();
      for (Stored record : all) {
        if (!record.partition().topic().contains("._") && !isInTail(record)) {
          send(committing, record, record.value());
          ends.put(record.partition(), ends.getOrDefault(record.partition(), 1L) + 1);
        }
      }
      committing.commitTransaction();
      // Kafka grants this only once the commit's markers are written.
      try (var next = producer(pipeline, Map.of("transactional.id", "restore"))) {
        next.initTransactions();
      }
      all.stream().filter(this::isInTail).forEach(record -> send(plain, record, record.value()));
      partitions.values().stream()
          .filter(records -> records.getFirst().partition().topic().endsWith(".schemas"))
          .forEach(records -> fillUp(plain, records));
      Map<TopicPartition, RecordsToDelete> starts = new HashMap<>();
      for (List<Stored> records : partitions.values()) {
        Stored first = records.getFirst();
        if (isCheckpoint(first)) {
          records.forEach(record -> send(plain, record, withNewIds(record)));
        } else if (first.partition().topic().contains("._")) {
          for (long offset = 0; offset < first.offset(); offset++) {
            send(plain, first, first.value());
          }
          records.forEach(record -> send(plain, record, record.value()));
          starts.put(first.partition(), RecordsToDelete.beforeOffset(first.offset()));
        }
      }
      plain.flush();
      admin.deleteRecords(starts).all().get();
    }
  }

  /** A commit's place says how far the schemas reach, and their markers were not saved. */
  private static void fillUp(KafkaProducer<byte[], byte[]> producer, List<Stored> records) {
    var foreign = new Stored(records.getFirst().partition(), 0, null, Slice.utf8("{}"), List.of());
    for (long offset = records.size(); offset <= records.getLast().offset(); offset++) {
      send(producer, foreign, foreign.value());
    }
  }

  private boolean isInTail(Stored record) {
    return record.offset() >= savedEnds.getOrDefault(record.partition(), Long.MAX_VALUE);
  }

  private static boolean isCheckpoint(Stored record) {
    return record.partition().topic().endsWith("._checkpoints");
  }

  private Slice withNewIds(Stored record) {
    if (record.key().text().equals("offsets")) {
      return rewriteOffsets(record.value());
    } else if (!List.of("state", "place").contains(record.key().text())) {
      return record.value();
    }
    Uuid journal = ids.get(PIPELINE + "._journal");
    ByteReader in = new ByteReader(Envelope.open("a checkpoint", 3, record.value()));
    in.read(2 * Long.BYTES);
    ByteWriter id = new ByteWriter(2 * Long.BYTES);
    id.writeLong(journal.getMostSignificantBits());
    id.writeLong(journal.getLeastSignificantBits());
    return Slice.of(Envelope.seal(Envelope.version(record.value()), id.slice(), in.rest()));
  }

  /** Notes the saved ends, and returns the record with the present ids and ends. */
  private Slice rewriteOffsets(Slice sealed) {
    if (Envelope.version(sealed) > 1) {
      Offsets offsets = Offsets.decode(sealed);
      offsets
          .next()
          .replaceAll((to, next) -> {
            TopicPartition partition = Destinations.partition(to);
            savedEnds.put(partition, next.offset());
            return new Offsets.Next(
                ids.getOrDefault(to.topic(), Uuid.ZERO_UUID).hashCode(),
                ends.getOrDefault(partition, 0L));
          });
      return Slice.of(offsets.encode());
    }
    ByteReader in = new ByteReader(Envelope.open("offsets", 1, sealed));
    ByteWriter out = new ByteWriter(256);
    long producers = in.readVarLong();
    out.writeVarLong(producers);
    for (long left = producers; left > 0; left--) {
      out.writeVarLong(in.readVarLong());
    }
    while (in.hasMore()) {
      var partition = new TopicPartition(in.readSized().text(), (int) in.readVarLong());
      in.readInt();
      savedEnds.put(partition, in.readVarLong());
      out.writeSized(Slice.utf8(partition.topic()));
      out.writeVarLong(partition.partition());
      out.writeInt(ids.getOrDefault(partition.topic(), Uuid.ZERO_UUID).hashCode());
      out.writeVarLong(ends.getOrDefault(partition, 0L));
    }
    return Slice.of(Envelope.seal(1, out.slice()));
  }

  private static KafkaProducer<byte[], byte[]> producer(
      Pipeline pipeline, Map<String, Object> own) {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.putAll(own);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private static void send(KafkaProducer<byte[], byte[]> producer, Stored record, Slice value) {
    var _ =
        producer.send(
            new ProducerRecord<>(
                record.partition().topic(),
                record.partition().partition(),
                record.key() == null ? null : record.key().toArray(),
                value == null ? null : value.toArray(),
                record.headers()));
  }
}

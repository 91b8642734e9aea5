package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.load.OrderRows;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.RecordSink;
import dev.tidemark.output.Samples;
import dev.tidemark.output.encoding.Codecs;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The speed of one table's copied rows into one partition, with a commit after each 4 MB chunk.
 *
 * <pre>
 * CopyBenchmark BOOTSTRAP (encode | stock | shard) (json | arrow | debezium) CHUNKS [NAME=VALUE...]
 * </pre>
 *
 * {@code encode} builds batches on one thread and sends nothing. {@code stock} hands the same
 * records to Kafka's own producer. The settings are those of {@code [kafka.properties]}.
 */
final class CopyBenchmark {
  private static final int CHUNK_ROWS = 20_000;
  private static final int WARM_CHUNKS = 60;

  private final List<Segment> chunk = Samples.segments(1, OrderRows.images(CHUNK_ROWS));
  private final Pipeline pipeline;
  private final Lane lane;
  private long seq = 1;
  private long pos = 1_000_000_000;

  private CopyBenchmark(Pipeline pipeline, Format format) {
    this.pipeline = pipeline;
    Placement placement = Samples.placement(pipeline.name(), "orders", 0);
    pipeline.catalog().add(List.of(new Catalog.Route(1, placement)));
    ByHand.createTopics(pipeline, List.of(placement));
    lane = new Lane(OrderRows.capture(placement, format), 0);
  }

  public static void main(String[] arguments) {
    Map<String, String> settings = Observe.settings(arguments, 4);
    int chunks = Integer.parseInt(arguments[3]);
    try (Pipeline pipeline = Observe.create(arguments[0], "copy" + System.nanoTime(), settings)) {
      var benchmark =
          new CopyBenchmark(pipeline, Format.valueOf(arguments[2].toUpperCase(Locale.ROOT)));
      String compression = settings.getOrDefault("compression.type", "zstd");
      java.util.function.IntConsumer run =
          switch (arguments[1]) {
            case "encode" -> count -> benchmark.encode(count, compression);
            case "stock" -> count -> benchmark.stock(count, compression);
            default -> benchmark::shard;
          };
      run.accept(WARM_CHUNKS);
      long cpuNanos = Observe.cpuNanos();
      long startNanos = System.nanoTime();
      run.accept(chunks);
      double rows = (double) chunks * CHUNK_ROWS;
      System.out.printf(
          "%s: %.0f rows/s, %.2f us of CPU per row%n",
          String.join(" ", Arrays.asList(arguments).subList(1, arguments.length)),
          rows * 1e9 / (System.nanoTime() - startNanos),
          (Observe.cpuNanos() - cpuNanos) / rows / 1e3);
      pipeline.destroy(true);
    }
  }

  private void shard(int chunks) {
    try (ShardLog log = pipeline.openShard(0, "benchmark")) {
      for (int index = 0; index < chunks; index++) {
        emitChunk((first, rows) ->
            log.output().rows(lane, new CopiedRows(first, pos, 0, rows, false), RecordFlags.MORE));
        log.commit(new byte[40], null, null);
      }
      Observe.commit(pipeline, log, pos);
    }
  }

  private void encode(int chunks, String compression) {
    Codec codec = Codecs.of(lane.capture());
    long bytes = 0;
    for (int index = 0; index < chunks; index++) {
      BatchBuilder batch =
          new BatchBuilder(Compression.of(compression).build(), 4 << 20).about(Headers.of(lane));
      emitChunk((first, rows) ->
          codec.rows(new CopiedRows(first, pos, 0, rows, false), RecordFlags.MORE, batch));
      bytes += batch.build().bytes().remaining();
    }
    System.out.printf("%d stored bytes per row; ", bytes / chunks / CHUNK_ROWS);
  }

  private void stock(int chunks, String compression) {
    Map<String, Object> properties = pipeline.clientProperties();
    properties.putAll(
        Map.of(
            "transactional.id",
            pipeline.name(),
            "compression.type",
            compression,
            "batch.size",
            1 << 20,
            "max.request.size",
            8 << 20,
            "linger.ms",
            20,
            "send.buffer.bytes",
            -1));
    Codec codec = Codecs.of(lane.capture());
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      RecordSink sink = new ProducerSink(producer, lane.capture().placement().topic());
      for (int index = 0; index < chunks; index++) {
        producer.beginTransaction();
        emitChunk((first, rows) ->
            codec.rows(new CopiedRows(first, pos, 0, rows, false), RecordFlags.MORE, sink));
        producer.commitTransaction();
      }
    }
  }

  private void emitChunk(BiConsumer<Long, Segment> sink) {
    pos++;
    for (Segment rows : chunk) {
      sink.accept(seq, rows);
      seq += rows.entries();
    }
  }

  private record ProducerSink(
      KafkaProducer<byte[], byte[]> producer, String topic, ByteWriter key, ByteWriter value)
      implements RecordSink {
    private static final byte[] TABLE = "public.orders".getBytes(UTF_8);

    ProducerSink(KafkaProducer<byte[], byte[]> producer, String topic) {
      this(producer, topic, new ByteWriter(64), new ByteWriter(512));
    }

    @Override
    public void header(Slice name, Slice text) {}

    @Override
    public void header(Slice name, long number) {}

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The commit throws if a send failed.
    public void finish(long seq, long pos) {
      var record = new ProducerRecord<>(topic, 0, key.toArray(), value.toArray());
      record
          .headers()
          .add("table", TABLE)
          .add("seq", Long.toString(seq).getBytes(UTF_8))
          .add("pos", Long.toString(pos).getBytes(UTF_8));
      producer.send(record);
      key.setLength(0);
      value.setLength(0);
    }
  }
}

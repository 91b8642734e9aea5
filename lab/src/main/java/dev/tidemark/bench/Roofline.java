package dev.tidemark.bench;

import dev.tidemark.checker.Verdict;
import dev.tidemark.config.Config;
import dev.tidemark.config.Sources;
import dev.tidemark.kafka.BareTopic;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.encoding.Codecs;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The most that a copy could do on a machine. It only reads a table's pages, encodes the rows as a
 * node does and produces them: there are no marks, staging, transactions or order.
 */
final class Roofline implements AutoCloseable {
  private static final long PIECE_BYTES = 4 << 20;

  /** While one reads, the others encode or wait for Kafka. */
  private static final int THREADS_PER_CONNECTION = 3;

  private final Queue<Session> idle = new ConcurrentLinkedQueue<>();
  private final Semaphore connections;
  private final AtomicLong nextSeq = new AtomicLong(1);
  private final BareTopic topic;
  private final Data data;
  private final Capture capture;
  private final Codec codec;
  private final int partitions;
  private final long extent;
  private final int pieces;
  private Digest read = Digest.EMPTY;

  Roofline(Config config, Scenario scenario, Data data) {
    this.data = data;
    partitions = scenario.number("partitions");
    pieces = Math.clamp(data.big().filledBytes() / PIECE_BYTES, 1, Integer.MAX_VALUE);
    data.reveal();
    Source source = Sources.open(config);
    while (idle.size() < Source.readerConnections(scenario.number("connections"))) {
      idle.add(source.connect("roofline"));
    }
    connections = new Semaphore(idle.size());
    idle.element().setUp();
    TableName table = data.bigTables().getFirst().tableName();
    Shape shape = idle.element().capture(List.of(table)).getFirst().usableShape().orElseThrow();
    try (Snapshot snapshot = idle.element().snapshot(shape)) {
      extent = snapshot.extent();
    }
    Placement placement = new Placement(table, "roofline", false, List.of(0));
    capture = new Capture(shape, placement, config.settings(table), List.of());
    codec = Codecs.of(capture);
    int replicas = Math.min(3, scenario.number("brokers"));
    topic = new BareTopic(KafkaOptions.of(config), placement.topic(), partitions, replicas);
  }

  /** This process stands for the nodes. */
  Measurement.Figures run(Supplier<Cpu> cpu) {
    Cpu before = cpu.get();
    long beginNanos = System.nanoTime();
    read = sum(pieces, THREADS_PER_CONNECTION * idle.size(), piece -> produce(piece, read(piece)));
    double seconds = (System.nanoTime() - beginNanos) / 1e9;
    Cpu used = cpu.get().minus(before);
    Cpu own = new Cpu(used.bench(), used.source(), used.broker(), 0);
    return new Measurement.Figures(
        seconds, 0, List.of(), own, read.rows(), data.big().filledBytes(), 0, null, null, null);
  }

  /** Reads the topic back. */
  Verdict check() {
    Digest found = sum(partitions, Runtime.getRuntime().availableProcessors(), this::consume);
    long rows = data.big().filledRows();
    List<String> findings =
        found.equals(read) && found.rows() == rows
            ? List.of()
            : List.of("of %d rows, %s were read and %s stored".formatted(rows, read, found));
    return new Verdict(findings, 1, rows, 0, found.rows(), 1, 0, 0, 0, 0, 0, 0);
  }

  @Override
  public void close() {
    idle.forEach(Session::close);
    topic.close();
  }

  private List<Segment> read(int piece) {
    List<Segment> segments = new ArrayList<>();
    Segment.Builder rows = new Segment.Builder(segments::add);
    connections.acquireUninterruptibly();
    Session session = idle.remove();
    try (Snapshot snapshot = session.snapshot(capture.shape())) {
      snapshot.readPiece(extent, piece, pieces, image -> rows.add(Segment.UNORDERED, image, 1));
    } finally {
      idle.add(session);
      connections.release();
    }
    rows.flush();
    return segments;
  }

  private Digest produce(int piece, List<Segment> segments) {
    if (segments.isEmpty()) {
      return Digest.EMPTY;
    }
    topic.write(
        piece % partitions,
        new Lane(capture, 0),
        batch -> {
          for (Segment rows : segments) {
            long seq = nextSeq.getAndAdd(rows.entries());
            codec.rows(new CopiedRows(seq, 1L + piece, 0, rows, false), RecordFlags.MORE, batch);
          }
        });
    return segments.stream().map(Segment::digest).reduce(Digest.EMPTY, Digest::plus);
  }

  private Digest consume(int partition) {
    Digest[] found = {Digest.EMPTY};
    topic.read(
        partition,
        codec.decoder(
            row -> found[0] = found[0].plus(Objects.requireNonNull(row.after()), row.count())));
    return found[0];
  }

  private static Digest sum(int tasks, int threads, IntFunction<Digest> task) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<CompletableFuture<Digest>> parts =
          IntStream.range(0, tasks)
              .mapToObj(one -> CompletableFuture.supplyAsync(() -> task.apply(one), pool))
              .toList();
      try {
        return parts.stream().map(CompletableFuture::join).reduce(Digest.EMPTY, Digest::plus);
      } finally {
        parts.forEach(part -> part.cancel(false));
      }
    }
  }
}

package dev.tidemark.shard;

import dev.tidemark.bytes.Slice;
import dev.tidemark.chunk.Chunk;
import dev.tidemark.chunk.Range;
import dev.tidemark.journal.Batch;
import dev.tidemark.journal.BatchBuilder;
import dev.tidemark.journal.Cursor;
import dev.tidemark.journal.JournalWriter;
import dev.tidemark.kafka.KafkaOptions;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.load.OrderRows;
import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.mark.Mark;
import dev.tidemark.merger.Rereader;
import dev.tidemark.output.Change;
import dev.tidemark.output.Ending;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.row.Digest;
import dev.tidemark.row.RowHasher;
import dev.tidemark.row.Segment;
import dev.tidemark.source.Token;
import dev.tidemark.staging.Staged;
import dev.tidemark.table.Capture;
import dev.tidemark.table.Format;
import dev.tidemark.table.Placement;
import dev.tidemark.table.Shape;
import dev.tidemark.table.TableName;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Merges one journal in a real broker again and again, spilling and re-reading by turns. Output is
 * digested and not sent, and the staged chunks are empty, as both cost the two sides the same.
 */
final class WindowTrial {
  private static final long BUDGET_BYTES = 4 << 20;
  private static final List<Slice> IMAGES = OrderRows.images(250_000);

  private final BatchBuilder builder = new BatchBuilder();
  private final Pipeline pipeline;
  private final JournalWriter journal;
  private long pos = 100;
  private long sentPos;
  private long appends;
  private long journalBytes;
  private long firstHighOffset;
  private long rereadBytes;
  private long highNanos;
  private long highCpuNanos;
  private Digest digest;

  private WindowTrial(Pipeline pipeline) {
    this.pipeline = pipeline;
    pipeline.create();
    journal = pipeline.journalWriter();
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("window-trial");
    try (Broker broker = Broker.start(directory, Ports.freeAddress(), Map.of())) {
      for (int[] plan : new int[][] {{0, 1}, {3, 1}, {0, 32}, {3, 32}}) {
        String name = "w" + plan[0] + "b" + plan[1];
        try (Pipeline pipeline =
            Pipeline.open(new KafkaOptions(name, broker.bootstrap(), Map.of(), 1, false))) {
          WindowTrial trial = new WindowTrial(pipeline);
          trial.write(plan[0], plan[1]);
          for (int run = plan[1] == 1 ? -4 : 0; run < 6; run++) {
            Rereader.ENABLED.set(run % 2 != 0);
            String result = trial.merge(directory, broker.process().pid());
            if (run >= 0) {
              System.out.printf("neighbours %dx, %d buckets: %s%n", plan[0], plan[1], result);
            }
          }
        }
      }
    } finally {
      Programs.delete(directory);
    }
    System.exit(0);
  }

  private void write(int neighbours, int buckets) {
    Capture hot = capture("hot", 1);
    Capture other = capture("other", 2);
    mark(new Mark.Start(hot, 1, 0, false, 0, 0));
    long hotGeneration = pos;
    mark(new Mark.Start(other, 1, 0, false, 0, 0));
    long otherGeneration = pos;
    mark(new Mark.Heartbeat(new Token(pos + 1, List.of()), pos));
    mark(new Mark.Low(other.placement(), otherGeneration, 1, Range.ALL));
    high(other, otherGeneration, new Token(pos + 1, List.of()), Chunk.of(Range.ALL), true);
    mark(new Mark.Low(hot.placement(), hotGeneration, 1, Range.ALL));
    Token token = new Token(pos + 1, List.of());
    int row = 0;
    for (long bytes = 0; bytes < 10 * BUDGET_BYTES; ) {
      for (int turn = 0; turn <= neighbours; turn++) {
        Shape shape = (turn == 0 ? hot : other).shape();
        builder.begin(++pos, pos, 1);
        for (int number = 1; number <= 10; number++) {
          Slice image = IMAGES.get(row + number);
          builder.row(number, shape.relation(), shape.layout(), null, image);
          bytes += turn == 0 ? image.length() : 0;
        }
        builder.commit();
      }
      row += 10;
      if (builder.bytes() >= 64 << 10) {
        send();
      }
    }
    mark(new Mark.Heartbeat(new Token(pos + 1, List.of()), pos));
    firstHighOffset = appends;
    long width = RowHasher.LIMIT / buckets;
    for (int bucket = 0; bucket < buckets; bucket++) {
      Chunk chunk = new Chunk(Range.ALL, bucket * width, (bucket + 1) * width);
      high(hot, hotGeneration, token, chunk, bucket == buckets - 1);
    }
    Programs.await("the journal is written", () -> journal.durable() == appends);
    journal.close();
    System.out.printf("%d rows in the window, journal %d MB%n", row, journalBytes >> 20);
  }

  private String merge(Path directory, long brokerPid) {
    rereadBytes = 0;
    highNanos = 0;
    digest = Digest.EMPTY;
    boolean[] done = {false};
    boolean[] begun = {false};
    Planning planning =
        (copies, _, _) -> {
          begun[0] |= !copies.isEmpty();
          done[0] = begun[0] && copies.isEmpty();
        };
    try (ShardRunner runner = new ShardRunner(0, unsaved(), planning, BUDGET_BYTES, directory)) {
      long cpu = cpuNanos();
      Duration broker = cpuOf(brokerPid);
      for (long now = 0; !done[0]; now += 20) {
        runner.step(now);
      }
      return "%s cpu %d ms, at highs cpu %d ms wall %d ms, broker cpu %d ms, spilled %d MB, reread %d MB, %s, load %.0f"
          .formatted(
              Rereader.ENABLED.get() ? "reread" : "spill ",
              (cpuNanos() - cpu) / 1_000_000,
              (cpuNanos() - highCpuNanos) / 1_000_000,
              (System.nanoTime() - highNanos) / 1_000_000,
              cpuOf(brokerPid).minus(broker).toMillis(),
              runner.spilledBytes() >> 20,
              rereadBytes >> 20,
              digest,
              ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }
  }

  /** A shard that commits and trims nothing, so that it can be merged again. */
  @SuppressWarnings("unchecked")
  private ShardLog unsaved() {
    ShardLog real = pipeline.openShard(0, "trial");
    Output output =
        new Output() {
          @Override
          public void change(Lane lane, Change change, Ending ending) {}

          @Override
          public void rows(Lane lane, long seq, long at, Segment rows, boolean repair, Ending end) {
            digest = digest.plus(rows.digest());
          }

          @Override
          public void early(Lane lane, Change change) {}

          @Override
          public void schema(Lane lane, long seq, long at) {}
        };
    Deque<ShardLog.Stored> fetched = new ArrayDeque<>();
    return (ShardLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShardLog.class},
            (_, method, values) ->
                switch (method.getName()) {
                  case "commit", "trim" -> null;
                  case "output" -> output;
                  case "poll" -> {
                    if (fetched.isEmpty()) {
                      fetched.addAll(real.poll(50));
                    }
                    if (!fetched.isEmpty() && fetched.getFirst().offset() == firstHighOffset) {
                      highNanos = System.nanoTime();
                      highCpuNanos = cpuNanos();
                    }
                    yield fetched.isEmpty() ? List.of() : List.of(fetched.removeFirst());
                  }
                  case "reread" -> {
                    List<ShardLog.Stored> found = real.reread((Long) values[0]);
                    found.forEach(stored -> rereadBytes += stored.batch().length());
                    yield found;
                  }
                  default -> method.invoke(real, values);
                });
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static Duration cpuOf(long pid) {
    return ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow();
  }

  private static Capture capture(String name, long relation) {
    Placement placement = new Placement(new TableName("public", name), name, false, List.of(0));
    Capture like = OrderRows.capture(placement, Format.JSON);
    Shape shape =
        new Shape(placement.table(), relation, 1, like.shape().columns(), List.of(), List.of());
    return new Capture(shape, placement, like.settings(), List.of());
  }

  private void high(Capture table, long generation, Token token, Chunk chunk, boolean closes) {
    List<Staged> none = List.of(Staged.NOTHING);
    mark(new Mark.High(table.placement(), generation, 1, token, chunk, none, false, closes));
  }

  private void mark(Mark mark) {
    builder.begin(++pos, pos, 1);
    builder.mark(1, Slice.of(mark.encode()));
    builder.commit();
    send();
  }

  private void send() {
    byte[] batch =
        builder.finish(
            new Batch.Lineage(1, 0, 0, 0), 0, Cursor.after(sentPos), Cursor.after(pos), 0);
    journal.append(0, batch);
    journalBytes += batch.length;
    sentPos = pos;
    appends++;
  }
}

package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.PendingBatches;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.model.progress.ProgressJson;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Change;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.output.WaitingChanges;
import dev.tidemark.output.encoding.Codecs;
import dev.tidemark.output.encoding.OutputSplitter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Sorts one shard's records into pending batches for their partitions. Encoding comes later. */
final class KafkaOutput implements Output {
  /** An arrow record of about this size is compressed already. */
  private static final int PACKED_BYTES = 32 << 10;

  private static final int SCHEMA_BYTES_PER_COLUMN = 96;
  private static final int GAP_BYTES = 256;

  private final PendingBatches pendingBatches;
  private final TopicPartition early;
  private final TopicPartition schemas;
  private final Consumer<Track> discard;
  private final Set<OutputSplitter> holding = new HashSet<>();

  private final Map<Place, Writer> writers = new HashMap<>();

  /** Also read by the sender's thread, when a topic has gone missing. */
  private final Map<Written, Capture> captures = new ConcurrentHashMap<>();

  private final UnstoredChunks unstored = new UnstoredChunks();

  /** While a chunk's rows are being added, its position. Zero otherwise. */
  private long chunkPos;

  private boolean muted;
  private long schemasOffset;
  private long schemaRecords;

  private record Place(TableName table, int partition, boolean events) {
    Place(Lane lane, boolean events) {
      this(
          lane.capture().name(),
          events ? 0 : lane.capture().placement().partition(lane.index()),
          events);
    }
  }

  private record Written(Placement.Slot slot, boolean events) {
    Written(Lane lane, boolean events) {
      this(lane.capture().placement().slot(lane.index()), events);
    }
  }

  private record Writer(
      Lane lane, Headers.Fixed headers, OutputSplitter splitter, Codec earlyCodec) {}

  /** {@code discard} is given a lane's track on the sender's thread, between two turns. */
  KafkaOutput(
      PendingBatches pendingBatches,
      TopicPartition early,
      TopicPartition schemas,
      Consumer<Track> discard) {
    this.discard = discard;
    this.pendingBatches = pendingBatches;
    this.early = early;
    this.schemas = schemas;
  }

  /** All that earlier owners wrote to the schemas topic lies below this offset. */
  void countSchemasFrom(long offset) {
    schemasOffset = offset;
    schemaRecords = 0;
  }

  ProgressJson.Schemas schemaCount() {
    return new ProgressJson.Schemas(schemasOffset, schemaRecords);
  }

  long storedPos() {
    return unstored.storedPos();
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    OutputSplitter splitter = writer(lane).splitter();
    splitter.change(change, ending);
    note(splitter);
  }

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags ending) {
    OutputSplitter splitter = writer(lane).splitter();
    chunkPos = copied.pos();
    splitter.rows(copied, ending);
    chunkPos = 0;
    note(splitter);
  }

  @Override
  public void early(Lane lane, Change change) {
    Writer writer = writer(lane);
    add(
        early,
        writer.splitter().weightOf(change),
        true,
        batch -> {
          batch.about(writer.headers()).number(change.number());
          writer.earlyCodec().changes(List.of(change), RecordFlags.MORE, batch);
        });
  }

  @Override
  public void event(Lane lane, Change change, RecordFlags ending) {
    writer(lane, true).splitter().change(change, ending);
  }

  @Override
  public void gap(Lane lane, EventsGap gap, RecordFlags ending) {
    Headers.Fixed headers = writer(lane, true).headers();
    Format format = lane.capture().settings().format();
    add(partition(lane), GAP_BYTES, true, batch -> gap.write(format, ending, batch.about(headers)));
  }

  @Override
  public void schema(Lane lane, long seq, long pos) {
    if (lane.lastReport() != null) {
      // The table may have moved, and the writer of its new lane may be holding rows.
      Placement.Id ended = lane.capture().placement().id();
      for (boolean events : lane.index() == 0 ? List.of(false, true) : List.of(false)) {
        captures.remove(new Written(lane, events));
        writers.computeIfPresent(
            new Place(lane, events),
            (_, writer) -> writer.lane().capture().placement().id().equals(ended) ? null : writer);
      }
    }
    schemaRecords++;
    Headers.Fixed headers = Headers.of(lane);
    long bytes = SCHEMA_BYTES_PER_COLUMN * (2L + lane.capture().shape().columns().size());
    pendingBatches.add(
        schemas, bytes, true, batch -> SchemaJson.write(lane, seq, pos, batch.about(headers)));
  }

  @Override
  public void discard(Placement table, int lane) {
    Track track =
        new Track(new Destination(table.topic(), table.partition(lane)), table.table().toString());
    pendingBatches.interpose(() -> discard.accept(track));
  }

  @Override
  public List<WaitingChanges> waiting() {
    return holding.stream().map(OutputSplitter::waiting).toList();
  }

  /** An arrow record's rows wait for one another, and a commit inside a transaction leaves some. */
  @Override
  public Output muted() {
    return new Output() {
      @Override
      public void change(Lane lane, Change change, RecordFlags ending) {
        silently(() -> KafkaOutput.this.change(lane, change, ending));
      }

      @Override
      public void early(Lane lane, Change change) {
        silently(() -> writer(lane));
      }

      @Override
      public void event(Lane lane, Change change, RecordFlags ending) {
        silently(() -> writer(lane, true));
      }

      @Override
      public void gap(Lane lane, EventsGap gap, RecordFlags ending) {
        silently(() -> writer(lane, true));
      }

      @Override
      public void rows(Lane lane, CopiedRows copied, RecordFlags end) {}

      @Override
      public void schema(Lane lane, long seq, long pos) {}

      @Override
      public List<WaitingChanges> waiting() {
        return KafkaOutput.this.waiting();
      }

      @Override
      public Output muted() {
        return this;
      }
    };
  }

  private void silently(Runnable step) {
    muted = true;
    step.run();
    muted = false;
  }

  private void add(
      TopicPartition partition, long bytes, boolean compressible, Consumer<BatchBuilder> part) {
    if (!muted) {
      PendingBatch batch = pendingBatches.add(partition, bytes, compressible, part);
      if (chunkPos != 0) {
        Runnable stored = unstored.add(chunkPos);
        batch.whenStored(_ -> stored.run());
      }
      if (LargeRowLock.isLarge(bytes)) {
        LargeRowLock.acquire();
        pendingBatches.flush();
      }
    }
  }

  /** A commit that left rows behind would lose them in a crash. */
  void requireComplete() {
    if (!holding.isEmpty()) {
      throw new IllegalStateException("a commit came before a lane's last record at its position");
    }
  }

  /** Of the lanes that have been written to, also those that their tables are leaving. */
  List<Capture> captures() {
    return List.copyOf(captures.values());
  }

  private static TopicPartition partition(Lane lane) {
    Placement placement = lane.capture().placement();
    return new TopicPartition(placement.topic(), placement.partition(lane.index()));
  }

  private void note(OutputSplitter splitter) {
    if (splitter.isHolding()) {
      holding.add(splitter);
    } else if (!holding.isEmpty()) {
      holding.remove(splitter);
    }
  }

  private Writer writer(Lane lane) {
    return writer(lane, false);
  }

  /** Cheap while the merger keeps its objects, as records compare by reference first. */
  private Writer writer(Lane lane, boolean events) {
    Writer known = writers.get(new Place(lane, events));
    if (known != null) {
      if (known.lane().equals(lane)) {
        return known;
      }
      known.splitter().finish();
      note(known.splitter());
    }
    Capture capture = lane.capture();
    TopicPartition partition = partition(lane);
    Headers.Fixed headers = events ? Headers.ofEvents(lane) : Headers.of(lane);
    boolean packs = capture.settings().format() == Format.ARROW;
    OutputSplitter splitter =
        new OutputSplitter(
            capture,
            (bytes, piece) ->
                add(
                    partition,
                    bytes,
                    !packs || bytes < PACKED_BYTES,
                    batch -> piece.accept(batch.about(headers))));
    Writer writer = new Writer(lane, headers, splitter, Codecs.early(capture.shape()));
    writers.put(new Place(lane, events), writer);
    captures.put(new Written(lane, events), capture);
    return writer;
  }
}

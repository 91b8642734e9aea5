package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.TopicReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The tables' topics as one host reads them back. A scan gets the real codec's bytes. */
record SimulatedTopics(SimulatedPipeline pipeline) implements OutputReader {
  @Override
  public long read(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink) {
    return pipeline.read(lane, firstSeq, lastSeq, lastPos, sink);
  }

  @Override
  public void scan(Lane lane, Consumer<TopicReader.Stored> sink) {
    Broker broker = pipeline.broker();
    Placement own = lane.capture().placement();
    Map<Oracle.LaneId, Integer> expired = new HashMap<>(broker.expiredRecords);
    Map<Capture, Recorder> recorders = new HashMap<>();
    long offset = 0;
    for (Oracle.Sent sent : broker.call(pipeline.host(), () -> List.copyOf(broker.committed))) {
      if (!sent.early()
          && sent.placement().topic().equals(own.topic())
          && sent.placement().partition(sent.id().lane()) == own.partition(lane.index())
          && expired.merge(sent.id(), -1, Integer::sum) < 0) {
        for (Recorder.Written record :
            encode(
                recorders.computeIfAbsent(broker.captures.get(sent), Recorder::new), sent.row())) {
          sink.accept(
              new TopicReader.Stored(
                  offset++,
                  Slice.utf8(sent.id().table().toString()),
                  sent.row().seq(),
                  sent.row().pos(),
                  record.value(),
                  record.key().isEmpty() || record.headers().containsKey("former_key")
                      ? null
                      : Slice.utf8(record.key()),
                  sent.placement().version()));
        }
      }
    }
  }

  @Override
  public void readSchemas(Placement table, int lane, Consumer<Slice> visitor) {
    pipeline.readSchemas(table, lane, visitor);
  }

  @Override
  public boolean hasExpired(Lane lane) {
    return pipeline
            .broker()
            .expiredRecords
            .getOrDefault(new Oracle.LaneId(lane.capture().name(), lane.index()), 0)
        > 0;
  }

  /** A row's key. The delete of one whose columns have changed has only its Kafka key. */
  static String keyOf(Slice row) {
    return Image.cells(row).stream()
        .filter(Objects::nonNull)
        .map(Slice::text)
        .filter(cell -> cell.startsWith("{"))
        .findFirst()
        .map(key -> key.replaceAll(".*:|}", ""))
        .orElse(Image.values(row, 2).get(1));
  }

  /** The deletes for a lost history have their Kafka keys, though their shape names none. */
  static boolean hasKafkaKey(Capture capture, OutputRow row) {
    return !capture.shape().key().isEmpty()
        || !encode(new Recorder(capture), row).getFirst().key().isEmpty();
  }

  private static List<Recorder.Written> encode(Recorder recorder, OutputRow row) {
    recorder.records.clear();
    recorder.splitter.change(
        new Change(
            row.seq(),
            row.pos(),
            row.before(),
            row.after(),
            row.txid(),
            row.commitMicros(),
            row.origin()),
        RecordFlags.LAST);
    return recorder.records;
  }
}

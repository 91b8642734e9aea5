package dev.tidemark.kafka.protocol.read;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Scan;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Reads the tails of many partitions side by side. A consumer would show no producer or marker. */
public final class TailReader<S extends Scan> {
  private static final int PARTITION_BYTES = 1 << 20;
  private static final int ANSWER_BYTES = 2 << 20;

  private final BrokerClient brokerClient;
  private final Topics topics;
  private final Map<Destination, S> scans;
  private final BiConsumer<StoredBatch, S> records;

  /** The next offset of each partition that is still being read. */
  private final Map<TopicPartition, Long> left = new LinkedHashMap<>();

  /** {@code records} gives a scan a batch that is no marker, and may begin below its offset. */
  public TailReader(
      BrokerClient brokerClient,
      Topics topics,
      Map<Destination, S> scans,
      BiConsumer<StoredBatch, S> records) {
    this.brokerClient = brokerClient;
    this.topics = topics;
    this.scans = scans;
    this.records = records;
    scans.forEach((one, scan) -> left.put(Destinations.partition(one), scan.from()));
  }

  public void read() {
    Retries retries = brokerClient.retries("read the latest output");
    while (!left.isEmpty()) {
      Map<TopicPartition, Long> before = Map.copyOf(left);
      Errors error = Errors.NETWORK_EXCEPTION;
      var leaders = brokerClient.leaders(left.keySet());
      for (AbstractResponse answer : brokerClient.callLeaders(leaders, this::request)) {
        for (var topic : ((FetchResponse) answer).data().responses()) {
          for (var result : topic.partitions()) {
            take(new TopicPartition(topic.topic(), result.partitionIndex()), result);
            error = result.errorCode() == 0 ? error : Errors.forCode(result.errorCode());
          }
        }
      }
      if (left.equals(before)) {
        retries.failed(error == Errors.OFFSET_OUT_OF_RANGE ? Errors.OFFSET_NOT_AVAILABLE : error);
      } else {
        retries.progressed();
      }
    }
  }

  private FetchRequest.Builder request(List<TopicPartition> partitions) {
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new HashMap<>();
    for (TopicPartition at : partitions) {
      wanted.put(at, Fetches.wanted(requireNonNull(left.get(at)), PARTITION_BYTES));
    }
    return FetchRequest.Builder.forConsumer(Fetches.FETCH_VERSION, 0, 1, wanted)
        .setMaxBytes(ANSWER_BYTES);
  }

  private void take(TopicPartition partition, FetchResponseData.PartitionData result) {
    S scan = requireNonNull(scans.get(Destinations.of(partition)));
    long offset = requireNonNull(left.get(partition));
    Errors error = Errors.forCode(result.errorCode());
    if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
      left.remove(partition);
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      // A deposed leader with an old copy also says that an offset is out of range. So the leader
      // is confirmed before the answer is believed.
      brokerClient.confirmLeaders(List.of(partition));
      Topics.Extent extent = topics.extent(partition);
      long nearest = Math.clamp(offset, Math.min(extent.start(), extent.end()), extent.end());
      if (nearest != offset) {
        scan.begin(nearest);
        left.put(partition, nearest);
      }
    } else if (error == Errors.NONE) {
      for (RecordBatch batch : FetchResponse.recordsOrFail(result).batches()) {
        if (batch.isControlBatch()) {
          scan.marker(batch.lastOffset(), batch.producerId(), !aborts(batch));
        } else {
          records.accept(new StoredBatch(batch), scan);
        }
        offset = batch.nextOffset();
      }
      left.put(partition, offset);
      if (scan.isDone(offset)) {
        left.remove(partition);
      }
    }
  }

  /** Compaction empties an old marker's batch. */
  private static boolean aborts(RecordBatch marker) {
    Iterator<Record> records = marker.iterator();
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.ABORT;
  }
}

package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Requests that are sent once. A partition with one replica gets no other leader while its broker
 * is down, so the way on is another partition, and not another try.
 */
public final class SingleRequests {

  /** With no error and no value, the record is gone or damaged. */
  private record Answer(Errors error, Optional<Slice> value) {}

  private SingleRequests() {}

  /**
   * The first of a record's copies that is intact, or empty if all are gone for good. While one
   * cannot be reached, it goes round them for as long as {@code retries} allows.
   *
   * @param left each copy's offset. Those found gone are removed, and the caller may remove others.
   */
  public static Optional<Slice> fetchAny(
      BrokerClient brokerClient,
      Map<TopicPartition, Long> left,
      Predicate<Slice> isIntact,
      Retries retries) {
    while (!left.isEmpty()) {
      Errors passing = Errors.NONE;
      for (var copy : new LinkedHashMap<>(left).entrySet()) {
        Answer answer = fetch(brokerClient, copy.getKey(), copy.getValue());
        if (answer.value().filter(isIntact).isPresent()) {
          return answer.value();
        } else if (answer.error() == Errors.NONE) {
          left.remove(copy.getKey());
        } else {
          passing = answer.error();
        }
      }
      if (passing != Errors.NONE) {
        retries.failed(passing);
      }
    }
    return Optional.empty();
  }

  /** For a record that is alone in its batch. */
  private static Answer fetch(BrokerClient brokerClient, TopicPartition partition, long offset) {
    var wanted = Fetches.wanted(offset, 1);
    var result =
        Fetches.fetchOnce(brokerClient, partition, wanted, IsolationLevel.READ_UNCOMMITTED);
    return switch (Errors.forCode(result.errorCode())) {
      case NONE -> new Answer(Errors.NONE, first(FetchResponse.recordsOrFail(result)));
      case OFFSET_OUT_OF_RANGE -> new Answer(Errors.NONE, Optional.empty());
      case Errors error -> new Answer(error, Optional.empty());
    };
  }

  private static Optional<Slice> first(Records stored) {
    try {
      return Fetches.parse(stored, 0).stream().findFirst().map(Fetches.Fetched::value);
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }
}

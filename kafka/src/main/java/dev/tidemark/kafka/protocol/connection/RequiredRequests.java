package dev.tidemark.kafka.protocol.connection;

import static org.apache.kafka.common.protocol.ApiKeys.ADD_PARTITIONS_TO_TXN;
import static org.apache.kafka.common.protocol.ApiKeys.CREATE_PARTITIONS;
import static org.apache.kafka.common.protocol.ApiKeys.CREATE_TOPICS;
import static org.apache.kafka.common.protocol.ApiKeys.DELETE_RECORDS;
import static org.apache.kafka.common.protocol.ApiKeys.DELETE_TOPICS;
import static org.apache.kafka.common.protocol.ApiKeys.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.protocol.ApiKeys.DESCRIBE_PRODUCERS;
import static org.apache.kafka.common.protocol.ApiKeys.DESCRIBE_TRANSACTIONS;
import static org.apache.kafka.common.protocol.ApiKeys.END_TXN;
import static org.apache.kafka.common.protocol.ApiKeys.FETCH;
import static org.apache.kafka.common.protocol.ApiKeys.FIND_COORDINATOR;
import static org.apache.kafka.common.protocol.ApiKeys.INCREMENTAL_ALTER_CONFIGS;
import static org.apache.kafka.common.protocol.ApiKeys.INIT_PRODUCER_ID;
import static org.apache.kafka.common.protocol.ApiKeys.LIST_OFFSETS;
import static org.apache.kafka.common.protocol.ApiKeys.LIST_TRANSACTIONS;
import static org.apache.kafka.common.protocol.ApiKeys.METADATA;
import static org.apache.kafka.common.protocol.ApiKeys.PRODUCE;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;

/**
 * The requests without which a pipeline cannot run for long. Some are first sent after a restart or
 * in the background, so a server that lacks one would seem to work.
 */
public final class RequiredRequests {
  /** The server must have some version in this range. */
  private record Need(ApiKeys request, int oldest, int newest) {
    Need(ApiKeys request, int oldest) {
      this(request, Math.max(oldest, request.oldestVersion()), request.latestVersion());
    }

    Optional<String> lack(ApiVersionsResponseData offered) {
      var found = offered.apiKeys().find(request.id);
      if (found == null) {
        return Optional.of(request.name);
      }
      return found.maxVersion() >= oldest && found.minVersion() <= newest
          ? Optional.empty()
          : Optional.of("%s in version %d".formatted(request.name, oldest));
    }
  }

  private static final List<Need> NEEDS =
      List.of(
          // The first with Zstandard.
          new Need(PRODUCE, 7),
          new Need(FETCH, Fetches.FETCH_VERSION, Fetches.FETCH_VERSION),
          // The first that tells the end of what is committed.
          new Need(LIST_OFFSETS, 2),
          // The first with topics' ids, without which lost records would go unnoticed.
          new Need(METADATA, 10),
          new Need(FIND_COORDINATOR, 1),
          // The first that raises a producer epoch only if nobody else has.
          new Need(INIT_PRODUCER_ID, 3),
          // Later versions are for brokers alone.
          new Need(ADD_PARTITIONS_TO_TXN, 0, 3),
          new Need(END_TXN, 0, 4),
          new Need(DESCRIBE_PRODUCERS, 0),
          new Need(DESCRIBE_TRANSACTIONS, 0),
          new Need(LIST_TRANSACTIONS, 0),
          new Need(DELETE_RECORDS, 0),
          new Need(CREATE_TOPICS, 0),
          new Need(CREATE_PARTITIONS, 0),
          new Need(DELETE_TOPICS, 0),
          new Need(DESCRIBE_CONFIGS, 0),
          new Need(INCREMENTAL_ALTER_CONFIGS, 0));

  private RequiredRequests() {}

  /** What a broker lacks, in a sentence. */
  public static Optional<String> shortfall(BrokerClient brokerClient) {
    var answer =
        brokerClient.callAny("ask Kafka which requests it has", new ApiVersionsRequest.Builder());
    return shortfall(((ApiVersionsResponse) answer).data());
  }

  static Optional<String> shortfall(ApiVersionsResponseData offered) {
    List<String> lacking = NEEDS.stream().flatMap(need -> need.lack(offered).stream()).toList();
    return lacking.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "this Kafka lacks requests that Tidemark needs (%s); use Apache Kafka 3.0 or later, or a service that has them"
                .formatted(String.join(", ", lacking)));
  }
}

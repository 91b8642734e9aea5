package dev.tidemark.kafka;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of a transactional id: a run of transactions, of which at most one is open.
 *
 * <p>It speaks the protocol in which the client names its partitions, which every broker since 2.8
 * accepts. There, a late copy of a commit request could commit the next transaction half way. So a
 * commit request that got no answer is never sent again: the epoch ends, and the next one finds out
 * from the checkpoint what happened.
 */
final class Transactions {
  private final Link link;
  private final String id;
  private final long producerId;
  private final short epoch;
  private final Set<TopicPartition> joined = new HashSet<>();
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private @Nullable Node coordinator;

  /** Fences earlier epochs, and returns once their last transaction is settled everywhere. */
  Transactions(Link link, String id, int timeoutMillis) {
    this.link = link;
    this.id = id;
    InitProducerIdRequestData request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis);
    Attempts attempts = link.attempts("fence " + id);
    while (true) {
      if (ask(new InitProducerIdRequest.Builder(request), attempts)
          instanceof InitProducerIdResponse response) {
        if (response.error() == Errors.NONE) {
          producerId = response.data().producerId();
          epoch = response.data().producerEpoch();
          return;
        }
        retry(response.error(), attempts);
      } else {
        retry(Errors.NETWORK_EXCEPTION, attempts);
      }
    }
  }

  String id() {
    return id;
  }

  /** Brings partitions into the open transaction, or opens one. */
  void join(Collection<TopicPartition> partitions, Runnable recreateTopics) {
    List<TopicPartition> fresh = partitions.stream().filter(one -> !joined.contains(one)).toList();
    Attempts attempts = link.attempts("write for " + id).ifTopicIsMissing(recreateTopics);
    while (!fresh.isEmpty()) {
      AbstractResponse response =
          ask(AddPartitionsToTxnRequest.Builder.forClient(id, producerId, epoch, fresh), attempts);
      Errors error = response == null ? Errors.NETWORK_EXCEPTION : cause(response);
      if (error == Errors.NONE) {
        joined.addAll(fresh);
        return;
      }
      retry(error, attempts);
    }
  }

  /** Gives the batch its place in its partition, by which the broker knows a resend. */
  MemoryRecords number(TopicPartition partition, EncodedBatch batch) {
    int sequence = sequences.getOrDefault(partition, 0);
    sequences.put(partition, DefaultRecordBatch.incrementSequence(sequence, batch.records()));
    return batch.seal(producerId, epoch, sequence);
  }

  /** Call only when every batch has been acknowledged. */
  void commit() {
    EndTxnRequestData request =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(true);
    Attempts attempts = link.attempts("commit for " + id);
    while (!joined.isEmpty()) {
      AbstractResponse response = ask(new EndTxnRequest.Builder(request, false), attempts);
      if (response == null) {
        throw attempts.fatal(Errors.NETWORK_EXCEPTION);
      }
      Errors error = cause(response);
      if (error == Errors.NONE) {
        joined.clear();
      } else {
        retry(error, attempts);
      }
    }
  }

  private @Nullable AbstractResponse ask(AbstractRequest.Builder<?> request, Attempts attempts) {
    while (coordinator == null) {
      FindCoordinatorRequestData query =
          new FindCoordinatorRequestData()
              .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
              .setKey(id);
      if (link.call(link.anyBroker(), new FindCoordinatorRequest.Builder(query))
          instanceof FindCoordinatorResponse response) {
        var found = response.coordinators().getFirst();
        if (found.errorCode() == Errors.NONE.code()) {
          coordinator = new Node(found.nodeId(), found.host(), found.port());
        } else {
          attempts.failed(Errors.forCode(found.errorCode()));
        }
      } else {
        attempts.failed(Errors.NETWORK_EXCEPTION);
      }
    }
    return link.call(coordinator, request);
  }

  private void retry(Errors error, Attempts attempts) {
    if (error != Errors.CONCURRENT_TRANSACTIONS) {
      coordinator = null;
    }
    attempts.failed(error);
  }

  /** When one partition of a request is refused, the others say that they were not attempted. */
  private static Errors cause(AbstractResponse response) {
    return response.errorCounts().keySet().stream()
        .filter(error -> error != Errors.NONE)
        .min(Comparator.comparing(error -> error == Errors.OPERATION_NOT_ATTEMPTED))
        .orElse(Errors.NONE);
  }
}

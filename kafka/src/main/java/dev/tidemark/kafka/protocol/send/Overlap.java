package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Writes a run of one partition's batches two at a time. A broker takes one request at a time from
 * a connection, so a second connection lets the next batch travel while the last is being stored.
 *
 * <p>The batches are numbered, and the partition must already hold one of their run. The broker
 * then refuses a batch that overtakes another, so the order is safe whatever the timing. A refused
 * batch is sent again once nothing else is in flight.
 */
final class Overlap implements AutoCloseable {
  /** {@code stored} is given the batch's offset, on the caller's thread and in order. */
  record Batch(MemoryRecords records, LongConsumer stored) {}

  private record Flight(Batch batch, Future<Long> offset) {}

  private static final int WIDTH = 2;

  private final BrokerClientPool brokerClients;
  private final Function<BrokerClient, Appends> appends;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("overlap").daemon().factory());

  Overlap(BrokerClientPool brokerClients, Function<BrokerClient, Appends> appends) {
    this.brokerClients = brokerClients;
    this.appends = appends;
  }

  /** Returns once all are stored. Each batch's head start keeps the next from passing it. */
  void send(TopicPartition partition, Iterator<Batch> batches, long headStartNanos) {
    Deque<Flight> flights = new ArrayDeque<>();
    long dueNanos = System.nanoTime();
    while (batches.hasNext()) {
      Batch batch = batches.next();
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      dueNanos = System.nanoTime() + headStartNanos;
      flights.add(new Flight(batch, threads.submit(() -> append(partition, batch))));
      if (flights.size() == WIDTH && land(partition, flights.remove())) {
        // The one behind it is likely to have been refused too.
        land(partition, flights.remove());
      }
    }
    flights.forEach(flight -> land(partition, flight));
  }

  /** Waits until the batch is stored, and returns whether it had to be sent again. */
  private boolean land(TopicPartition partition, Flight flight) {
    try {
      flight.batch().stored().accept(flight.offset().get());
      return false;
    } catch (ExecutionException | InterruptedException e) {
      if (e.getCause() == null
          || !(e.getCause().getCause() instanceof OutOfOrderSequenceException)) {
        throw PipelineException.of("write to " + partition, e);
      }
      flight.batch().stored().accept(append(partition, flight.batch()));
      return true;
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private long append(TopicPartition partition, Batch batch) {
    Map<TopicPartition, MemoryRecords> one = Map.of(partition, batch.records());
    return brokerClients
        .use(brokerClient -> appends.apply(brokerClient).append(one))
        .values()
        .iterator()
        .next();
  }
}

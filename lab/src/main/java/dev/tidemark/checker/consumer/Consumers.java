package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Hold;
import dev.tidemark.config.Config;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** The checker's consumers: of progress, and of the output under each isolation level. */
public final class Consumers implements AutoCloseable {
  /** A check by digests may have gigabytes to read, and one consumer opens 200,000 records/s. */
  private static final int BULK_CONSUMERS = 4;

  private final Map<String, Object> connection = new HashMap<>();
  private final Deliveries decoded;
  private final Subscription progress;

  /** The committed side comes first, so that the other is never behind it when both are held. */
  private final List<Subscription> outputs = new ArrayList<>();

  public Consumers(
      Config config,
      boolean bothLevels,
      Progress reports,
      Supplier<Map<String, Columns>> columns,
      Evidence evidence,
      Findings findings) {
    connection.putAll(config.kafka().properties());
    connection.put("bootstrap.servers", config.kafka().bootstrap());
    String name = config.name();
    Predicate<String> isOutput = outputOf(name);
    progress = Subscription.toReports(connection, name, reports);
    decoded = new Deliveries(name, true, columns, evidence, findings);
    int shares = bothLevels ? 1 : BULK_CONSUMERS;
    for (int index = 0; index < shares; index++) {
      int share = index;
      outputs.add(
          new Subscription(connection, true, isOutput, decoded::add)
              .only(partition -> Math.floorMod(partition.hashCode(), shares) == share));
    }
    if (bothLevels) {
      Deliveries raw = new Deliveries(name, false, columns, evidence, findings);
      outputs.add(new Subscription(connection, false, isOutput, raw::add));
    }
  }

  /** The tables' topics and the early topic. */
  public static Predicate<String> outputOf(String name) {
    return topic ->
        topic.startsWith(name + ".")
            && !topic.startsWith(name + "._")
            && !topic.equals(name + ".schemas")
            && !topic.equals(name + ".progress");
  }

  public void start() {
    progress.start();
    outputs.forEach(Subscription::start);
  }

  public Subscription progress() {
    return progress;
  }

  public long records() {
    return decoded.records();
  }

  /** Reads the output to its present end, and runs the action before reading on. */
  public <T> T drained(Deadline deadline, Supplier<T> action) throws TimeoutException {
    Deque<Hold> holds = new ArrayDeque<>();
    Admin admin = Admin.create(connection);
    try {
      for (Subscription output : outputs) {
        output.readTo(deadline.retry(() -> ends(admin, output)), deadline);
        holds.push(output.hold());
      }
      return action.get();
    } finally {
      holds.forEach(Hold::close);
      admin.close(Duration.ZERO);
    }
  }

  /** These lie beyond open transactions, which a committed reader therefore waits for. */
  public static Map<TopicPartition, Long> ends(Admin admin, Subscription output)
      throws IOException {
    try {
      List<String> topics =
          admin.listTopics().names().get().stream().filter(output::matches).toList();
      Map<TopicPartition, OffsetSpec> request = new HashMap<>();
      for (var topic : admin.describeTopics(topics).allTopicNames().get().values()) {
        for (var partition : topic.partitions()) {
          request.put(new TopicPartition(topic.name(), partition.partition()), OffsetSpec.latest());
        }
      }
      Map<TopicPartition, Long> ends = new HashMap<>();
      admin.listOffsets(request).all().get().forEach((at, end) -> ends.put(at, end.offset()));
      return ends;
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    progress.close();
    outputs.forEach(Subscription::close);
  }
}

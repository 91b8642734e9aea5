package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Hold;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The checker's consumers: of progress, of schemas and blobs, and of the output under each
 * isolation level.
 */
public final class Consumers implements AutoCloseable {
  /** A check by digests may have gigabytes to read, and one consumer opens 200,000 records/s. */
  private static final int BULK_CONSUMERS = 4;

  private final Deliveries decoded;
  private final Subscription progress;

  /** The committed side comes first, so that the other is never behind it when both are held. */
  private final List<Subscription> outputs = new ArrayList<>();

  public Consumers(
      String name,
      Map<String, Object> connection,
      Predicate<String> shared,
      Progress reports,
      Supplier<Map<String, Columns>> columns,
      Evidence evidence,
      Findings findings) {
    boolean bothLevels = evidence.detailed();
    Predicate<String> isOutput = outputOf(name).or(reports::names);
    progress = Subscription.toReports(connection, name, reports);
    decoded = new Deliveries(name, true, columns, evidence, findings).sharing(shared);
    int shares = bothLevels ? 1 : BULK_CONSUMERS;
    for (int index = 0; index < shares; index++) {
      int share = index;
      outputs.add(
          new Subscription(connection, true, isOutput, decoded::add)
              .only(partition -> Math.floorMod(partition.hashCode(), shares) == share));
    }
    if (bothLevels) {
      Deliveries raw = new Deliveries(name, false, columns, evidence, findings).sharing(shared);
      outputs.add(new Subscription(connection, false, isOutput, raw::add));
      outputs.add(
          new Subscription(
              connection,
              true,
              Set.of(name + ".schemas", name + "._blobs")::contains,
              batch ->
                  batch.forEach(record -> {
                    if (record.topic().endsWith("._blobs")) {
                      decoded.blobs.add(new String(record.key(), UTF_8), record.value());
                    } else {
                      Schemas.add(record.value(), evidence);
                    }
                  })));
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

  public void observe(BiConsumer<Delivery, Decoded> observer) {
    decoded.observe(observer);
  }

  public void feed(KeyedSink sink) {
    decoded.feed(sink);
  }

  public long earlyRecords() {
    return decoded.earlyRecords();
  }

  public long records() {
    return decoded.records();
  }

  /** Reads the output to its present end, and runs the action before reading on. */
  public <T> T drained(Deadline deadline, Supplier<T> action) throws TimeoutException {
    Deque<Hold> holds = new ArrayDeque<>();

    try {
      for (Subscription output : outputs) {
        output.readToEnd(deadline);
        holds.push(output.hold());
      }
      decoded.blobs.check();
      return action.get();
    } finally {
      holds.forEach(Hold::close);
    }
  }

  @Override
  public void close() {
    progress.close();
    outputs.forEach(Subscription::close);
  }
}

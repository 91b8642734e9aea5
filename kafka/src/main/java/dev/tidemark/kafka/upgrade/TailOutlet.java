package dev.tidemark.kafka.upgrade;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.PendingBatches;
import dev.tidemark.merge.delivery.Destination;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes a merger's output up to its first commit past the tails, and writes what the topics lack of
 * it. Tails end at different positions, so only then can a checkpoint stand for all of them.
 */
final class TailOutlet implements PendingBatches.Outlet, AutoCloseable {
  private final OldTails tails;
  private final @Nullable UpgradeWriter writer;
  private final Set<Destination> written = new HashSet<>();
  private boolean pastTails;

  /** With no writer it only compares. */
  TailOutlet(OldTails tails, @Nullable UpgradeWriter writer) {
    this.tails = tails;
    this.writer = writer;
  }

  boolean isPastTails() {
    return pastTails;
  }

  @Override
  public void write(Collection<PendingBatch> pendingBatches) {
    if (pastTails) {
      return;
    }
    for (PendingBatch batch : pendingBatches) {
      batch.forEachRecord(record -> write(batch.partition(), record));
    }
  }

  void write(TopicPartition to, LooseRecord one) {
    var record =
        new ProducerRecord<>(to.topic(), to.partition(), bytes(one.key()), bytes(one.value()));
    one.headers()
        .forEach(header -> record.headers().add(header.getKey().text(), bytes(header.getValue())));
    if (tails.lacks(to, record.headers().toArray()) && writer != null) {
      writer.write(record);
      written.add(Destinations.of(to));
    }
  }

  /** {@code then} would trim what a second run of the upgrade must read. */
  @Override
  public void commit(Collection<PendingBatch> pendingBatches, Runnable then) {
    write(pendingBatches);
    pastTails = tails.arePassed();
  }

  /** Returns the partitions that it has written to, once they have those records. */
  Set<Destination> flush() {
    requireNonNull(writer).flush();
    return new HashSet<>(written);
  }

  void finish(ProducerRecord<byte[], byte[]> last) {
    requireNonNull(writer).write(last);
    writer.commit();
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
    }
  }

  private static byte @Nullable [] bytes(@Nullable Slice slice) {
    return slice == null ? null : slice.toArray();
  }
}

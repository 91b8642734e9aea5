package dev.tidemark.kafka.protocol.send;

import static java.util.stream.Collectors.toSet;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Track;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Leaves out the records that a late marker has committed ahead of the checkpoints.
 *
 * <p>Their owner ended before it had stored the rest of its transaction, so only the merger can
 * finish that. It makes the same records from the same journal, which a hash of their bytes
 * confirms. Its commits wait until all have been made, so a successor finds the same as this owner
 * did.
 *
 * <p>For the merger's thread.
 */
public final class RecordsAhead implements PendingBatches.Outlet {
  private final PendingBatches.Outlet sender;
  private final Map<Track, Stretch> stretches = new HashMap<>();
  private final List<PendingBatch> heldReports = new ArrayList<>();
  private final List<Runnable> heldActions = new ArrayList<>();

  /** One track's records. Parking can change the order between those of different tracks. */
  private static final class Stretch {
    private final HashStream64 stored = Hashing.xxh3_64().hashStream();
    private final HashStream64 made = Hashing.xxh3_64().hashStream();
    private long left;
  }

  public RecordsAhead(PendingBatches.Outlet sender) {
    this.sender = sender;
  }

  /** Call with each partition's records in order, before the first write. */
  public void expect(TopicPartition in, LooseRecord record) {
    Stretch stretch = stretches.computeIfAbsent(track(in, record), _ -> new Stretch());
    add(record, stretch.stored);
    stretch.left++;
  }

  /** The partitions with records that have not been made again. */
  public Set<TopicPartition> unmatched() {
    return stretches.keySet().stream()
        .map(one -> Destinations.partition(one.to()))
        .collect(toSet());
  }

  /** Takes a track's next record, and returns whether it is to be left out. */
  public boolean repeats(Track track, LooseRecord record) {
    Stretch stretch = stretches.get(track);
    if (stretch == null || stretch.left == 0) {
      return false;
    }
    add(record, stretch.made);
    if (--stretch.left == 0 && stretch.stored.getAsLong() == stretch.made.getAsLong()) {
      stretches.remove(track);
    }
    return true;
  }

  /** Whether the merger has made other records than a partition has. */
  public boolean differ() {
    return stretches.values().stream().anyMatch(stretch -> stretch.left == 0);
  }

  @Override
  public void write(Collection<PendingBatch> pendingBatches) {
    sender.write(lacking(pendingBatches));
  }

  @Override
  public void commit(Collection<PendingBatch> pendingBatches, Runnable then) {
    List<PendingBatch> due = new ArrayList<>(heldReports);
    heldReports.clear();
    due.addAll(lacking(pendingBatches));
    heldActions.add(then);
    if (stretches.isEmpty()) {
      List<Runnable> actions = List.copyOf(heldActions);
      heldActions.clear();
      sender.commit(due, () -> actions.forEach(Runnable::run));
    } else {
      due.stream().filter(PendingBatch::isDeferred).forEach(heldReports::add);
      due.removeIf(PendingBatch::isDeferred);
      sender.write(due);
    }
  }

  @Override
  public boolean hasBacklog() {
    return sender.hasBacklog();
  }

  @Override
  public boolean isEndingATurnOf(long millis) {
    return sender.isEndingATurnOf(millis);
  }

  @Override
  public void awaitRoom() {
    sender.awaitRoom();
  }

  @Override
  public void interpose(Runnable action) {
    sender.interpose(action);
  }

  private List<PendingBatch> lacking(Collection<PendingBatch> pendingBatches) {
    List<PendingBatch> lacking = new ArrayList<>();
    for (PendingBatch batch : pendingBatches) {
      Destination to = Destinations.of(batch.partition());
      if (stretches.keySet().stream().noneMatch(one -> one.to().equals(to)) || goesBeyond(batch)) {
        lacking.add(batch);
      } else {
        batch.stored(-1);
      }
    }
    return lacking;
  }

  /** Takes the repeats out of the batch, and returns whether other records remain. */
  private boolean goesBeyond(PendingBatch batch) {
    return batch.keepOnly(record -> !repeats(track(batch.partition(), record), record));
  }

  private static Track track(TopicPartition in, LooseRecord record) {
    return new Track(Destinations.of(in), record.table());
  }

  private static void add(LooseRecord record, HashStream64 hash) {
    record
        .after(new ByteWriter(64))
        .forEach(part -> hash.putBytes(part.array(), part.offset(), part.length()));
  }
}

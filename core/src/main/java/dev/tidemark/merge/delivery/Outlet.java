package dev.tidemark.merge.delivery;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An owner's way to write single records into its open transaction, and to park them there.
 *
 * @param <R> a record as its topic is to have it
 */
public interface Outlet<R> {
  /**
   * A record on its way.
   *
   * @param offset where it is parked, with {@code next} the offset after it; both zero if it is not
   */
  record Item<R>(Track track, R record, long bytes, long offset, long next) {
    public Item(Track track, R record, long bytes) {
      this(track, record, bytes, 0, 0);
    }
  }

  /**
   * A record has certainly not been stored, and would not be if it were sent again now.
   *
   * @param ofAll whether the topic would take no other record either
   */
  record Refusal(String reason, boolean ofAll) {}

  /**
   * Where a partition has stored the first records, and why not the next, if any.
   *
   * @param written null only if the partition has not joined the transaction. One that has gets a
   *     marker even if it has taken no record, and markers can fill a hole.
   */
  record Appended(@Nullable Written written, @Nullable Refusal refusal) {
    int records() {
      return written == null ? 0 : (int) (written.end() - written.offset());
    }
  }

  /** Stores each partition's records in order, up to the first that it refuses. */
  Map<Destination, Appended> append(Map<Destination, List<Item<R>>> records);

  /** Stores them in order in {@link #parked}, whatever their size. */
  Written park(List<Item<R>> records);

  /**
   * The first of the committed records that are parked between these offsets. Empty if there is no
   * memory for the first just now.
   *
   * @throws HoleException if any of those offsets is gone
   */
  List<Item<R>> read(long from, long end);

  /** Runs this beside the owner's writes, which must not wait for a partition that is idle. */
  <T> Future<T> aside(Function<PartitionReader, T> look);

  /** Deletes the parked records below this offset. Best effort, and does not wait. */
  void trim(long offset);

  /** What the shard's committed reports add up to. */
  Optional<ShardProgress> lastReport();

  /** The shard's partition of parked records. */
  Destination parked();

  /** The shard's partition of early changes. */
  Destination early();

  /** Where the lane's other records go. */
  default Destination destination(LaneProgress lane) {
    return new Destination(lane.placement().topic(), lane.placement().partition(lane.lane()));
  }

  /** Where the lane's events go, if it writes its table's events topic. */
  default Optional<Destination> events(LaneProgress lane) {
    return lane.eventsPlacement().map(own -> new Destination(own.topic(), own.partition(0)));
  }

  /** Decides only when a topic is tried or looked at again. */
  long nowMillis();
}

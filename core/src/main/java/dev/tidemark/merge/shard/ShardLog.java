package dev.tidemark.merge.shard;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One owner's hold on a shard's topics, for one thread. Opening it fences every earlier owner. Once
 * a call has thrown, close it and open another.
 */
public interface ShardLog extends AutoCloseable {
  /**
   * The latest saved state and the latest commit's place; empty if they are not both there. A
   * commit that Kafka has torn is finished first.
   */
  Optional<Saved> recover();

  /** Only finishes a torn commit, for an owner that will not go on from the checkpoints. */
  default void finishCommit() {}

  /**
   * Compares the partitions of these tables with the last commit. Call it once, after {@link
   * #recover}.
   */
  default Findings takeOver(List<Placement> started) {
    return Findings.NONE;
  }

  /**
   * For an owner that starts blank, before {@link #takeOver}. What is parked of these tracks above
   * these seqs will be delivered, unless its topic has it. All other parked records are given up.
   */
  default void keepParked(Map<Track, Long> reportedSeqs) {}

  /** What the shard's reports add up to. Empty only if there is no sign of an earlier commit. */
  Optional<ShardProgress> lastReport();

  /** The lanes that the shard has ever forgotten, each with its last report. */
  default List<Lane> forgotten() {
    return List.of();
  }

  /** Makes the next poll begin at this offset. A negative one means the oldest that is kept. */
  void seek(long offset);

  /**
   * A bounded number of bytes of the journal, in order, waiting at most this long for the first.
   *
   * @throws JournalLostException if the offset to read is no longer, or not yet, in the journal
   */
  List<Journaled> poll(int waitMillis);

  /** Throws if another owner has taken over, whose trimming would look like a loss. */
  void checkOwner();

  StagingReader staging();

  WindowStore windowStore();

  Output output();

  /**
   * Commits, once all output so far is stored. It may return before the commit is complete; if that
   * then fails, a later call throws.
   *
   * @param place opaque and small
   * @param state opaque; null to keep the last one
   */
  void commit(byte[] place, byte @Nullable [] state, @Nullable ShardProgress progress);

  /**
   * Whether a whole state of this size may be followed by {@linkplain PartialStates partial} ones,
   * which {@link #recover} must then join to it.
   */
  default boolean takesPartialStates(int wholeBytes) {
    return false;
  }

  /**
   * The position of the last chunk that is stored with all before it, committed or not. It is the
   * maximum if none is on its way.
   */
  default long storedPos() {
    return Long.MAX_VALUE;
  }

  default SenderLoad senderLoad() {
    return SenderLoad.NONE;
  }

  /**
   * Where the shard's partition of schemas began at the takeover, and an offset that it reaches
   * with the output so far.
   */
  default Extent schemas() {
    return new Extent(0, 0);
  }

  /** Throws a {@link JournalLostException} if that partition lacks any of these offsets. */
  default void requireSchemas(Extent committed) {}

  /** The tables whose records wait for their topics, which each commit tries again. */
  default Set<String> parkedTables() {
    return Set.of();
  }

  /** Runs the action, on any thread, once the next commit is complete. A mirror never does. */
  default void afterNextCommit(Runnable action) {}

  /**
   * As {@link #commit}, inside a source transaction. Records that the output holds back are left
   * out; a replay into its {@link Output#muted muted} form brings them back.
   */
  void commitPart(byte[] place);

  /** How far apart commits should be, for them to cost little beside the output that they carry. */
  int commitGapMillis();

  /** How long the last commit held up the next. */
  default long lastCommitMillis() {
    return 0;
  }

  /** How long output may stay uncommitted, with time to spare before Kafka would abort it. */
  int patienceMillis();

  /**
   * Once all commits so far are complete, deletes the journal and staging below these offsets,
   * checkpoints older than the latest whole state, and progress older than the last full report but
   * one. Best effort, and does not wait.
   */
  void trim(long journalOffset, Map<Integer, Long> stagingOffsets);

  @Override
  void close();

  /** A partition's offsets from {@code start} up to {@code end}. */
  record Extent(long start, long end) {}

  /** What {@link #commit} was last given. */
  record Saved(Slice state, Slice place) {}
}

package dev.tidemark.upgrade;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.shard.ShardLog;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import tools.jackson.databind.node.ObjectNode;

/** The topics of a pipeline whose nodes are stopped. */
public interface OldStore extends OutputKeys {
  /** Every record that the catalog holds, by offset. */
  SortedMap<Long, Slice> catalog();

  /**
   * What the catalog adds up to by the present rules, with each record so converted. Empty if its
   * beginning has been lost.
   */
  Optional<Slice> snapshot(UnaryOperator<Slice> convert);

  /** The receipts for records of the catalog's present topic. */
  List<ObjectNode> receipts();

  /** Returns the record's offset. */
  long appendToCatalog(Slice record);

  /** Best effort. */
  void trimCatalog(long offset);

  /** Gives these topics of tables, and early, the settings that have changed since. Best effort. */
  void tune(Collection<String> topics);

  int shards();

  /** The highest position in the journal's latest epoch. No record beyond it has been sent. */
  long journaledPos();

  /**
   * Ends what the shard's last owner left open, and finds its last state of at most this version.
   * Empty if the shard has never had a commit, or if a node has gone on from its upgraded state.
   */
  Optional<Shard> open(int shard, int version);

  /** The committed values in the shard's partition of the topic of schemas. */
  List<Slice> schemas(int shard);

  /** One shard, which no node owns. */
  interface Shard {
    /** The last state and place that an earlier release has committed. */
    ShardLog.Saved saved();

    /** The committed values in its partition of progress. */
    List<Slice> reports();

    /** Writes nothing unless {@code writes} is set. Throws if Kafka has torn the last commit. */
    Replay replay(ShardLog.Saved upgraded, boolean writes);
  }

  /**
   * A merger's run from the upgraded state. Earlier releases could write records after their last
   * commit that consumers saw at once. It leaves these <i>tails</i> out.
   */
  interface Replay extends AutoCloseable {
    ShardLog log();

    /** How many batches of the journal the merger has been given. */
    long batchesRead();

    /** Whether the merger's last commit has come past every tail. True if there is none. */
    boolean isPastTails();

    /**
     * Stores the upgraded state and all that the merger has committed, in one transaction. The
     * report goes with them, unless the merger has made one of its own.
     */
    void commit(Optional<ObjectNode> report);

    @Override
    void close();
  }
}

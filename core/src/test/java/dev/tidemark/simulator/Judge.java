package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.model.progress.ShardProgress;
import java.util.ArrayList;
import java.util.List;

/** Sees all that mergers put out, and throws if it breaks a promise. */
interface Judge {
  /** A record that may yet be aborted. */
  void sent(Oracle.Sent sent);

  void committed(int shard, Oracle.Sent sent);

  void reported(ShardProgress report, long boot);

  default void journaled(int shard, Batch batch) {}

  /** A command has ended all of the shard's lanes. */
  void blanked(ShardProgress report);

  /** What has been committed to the lane's topics, in order. */
  List<Oracle.Sent> records(Oracle.LaneId lane);

  /** The last reports in the schemas topic, to which a merger adds. Only families keep them. */
  default List<ShardProgress> endings() {
    return new ArrayList<>();
  }
}

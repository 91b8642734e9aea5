package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.merge.delivery.Written;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * What a partition has made of some batches.
 *
 * @param written null if it has stored none of their records
 * @param rest the batches from the refused record on, none of which is or will be stored
 * @param refusal null if nothing was refused
 */
public record Outcome(
    @Nullable Written written, List<MemoryRecords> rest, @Nullable RefusedWriteException refusal) {
  public static final Outcome NONE = new Outcome(null, List.of(), null);

  /** For batches that were not even sent. */
  public static Outcome leftOut(List<MemoryRecords> batches, @Nullable RefusedWriteException why) {
    return new Outcome(null, batches, why);
  }

  /** Of these batches and the next. */
  public Outcome and(Outcome later) {
    Written more = later.written;
    return new Outcome(
        written == null ? more : more == null ? written : written.and(more),
        Stream.concat(rest.stream(), later.rest.stream()).toList(),
        refusal == null ? later.refusal : refusal);
  }

  /** That of the first record that is stored, or -1. */
  public long offset() {
    return written == null ? -1 : written.offset();
  }

  /** Returns it unless something was refused. */
  public Outcome orThrow() {
    if (refusal != null) {
      throw refusal;
    }
    return this;
  }
}

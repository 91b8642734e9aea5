package dev.tidemark.kafka.protocol.send;

import java.util.Collection;

/**
 * Encodes pending batches and drops them. Nothing is stored, so nothing that waits for that is run.
 */
public final class DiscardingSender implements PendingBatches.Outlet {

  @Override
  public void write(Collection<PendingBatch> pendingBatches) {
    for (PendingBatch pendingBatch : pendingBatches) {
      var _ = pendingBatch.batch().seal();
    }
  }

  @Override
  public void commit(Collection<PendingBatch> pendingBatches, Runnable then) {
    write(pendingBatches);
  }
}

package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.merge.delivery.Findings;
import java.util.List;
import java.util.Optional;

/**
 * Where a shard's new owner goes on from. That is a checkpoint of the present epoch which the
 * topics agree with, or the very beginning if nothing has ever been committed. There is no third
 * way.
 */
record Resumption(
    Checkpoint checkpoint, Checkpoint.Place place, Findings findings, boolean isSaved) {
  /**
   * @throws JournalLostException if there is no such place
   */
  static Resumption of(int shard, ShardLog log, Optional<Binding> binding) {
    Optional<ShardLog.Saved> saved = log.recover();
    if (saved.isEmpty()) {
      // A shard that is being added has a checkpoint before its first report.
      boolean isAdded =
          binding
              .map(bound -> bound.history().shards())
              .filter(shards -> shard >= shards.placed())
              .isPresent();
      if (isAdded || log.lastReport().isPresent()) {
        throw new JournalLostException("Kafka has lost the checkpoints");
      }
      Checkpoint.Place start = new Checkpoint.Place(JournalPosition.START, 0);
      return new Resumption(Checkpoint.FIRST, start, log.takeOver(List.of()), false);
    }
    Checkpoint checkpoint = Checkpoint.decode(saved.get().state());
    if (binding.filter(bound -> bound.history().seqBase() < checkpoint.seqBase()).isPresent()) {
      // A command has committed it for a catalog that is no longer there.
      throw JournalLostException.ofEnd();
    }
    if (checkpoint.at().epoch() < binding.map(Binding::epoch).orElse(0)
        && checkpoint.merger().hasMarkedLanes()) {
      throw JournalLostException.ofEarlierEpoch();
    }
    Findings findings = log.takeOver(checkpoint.merger().started());
    if (!findings.overtaken().isEmpty()) {
      throw JournalLostException.ofOlderCheckpoints(findings.overtaken());
    }
    Checkpoint.Place place = Checkpoint.Place.decode(saved.get().place());
    log.requireSchemas(new ShardLog.Extent(place.schemasStart(), place.schemasEnd()));
    return new Resumption(checkpoint, place, findings, true);
  }
}

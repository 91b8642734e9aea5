package dev.tidemark.node;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.kafka.FirstShardsEnds;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.recovery.RestoreWitness;
import dev.tidemark.source.Source;
import java.util.Optional;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Runs on every node, so that a halt or a failover which one has met reaches them all. */
final class BindingWatch {
  private static final long INTERVAL_MILLIS = 1000;

  private final Pipeline pipeline;
  private final Source source;
  private final IntSupplier relayEpoch;
  private final Runnable endRelay;
  private final RestoreWitness witness;
  private volatile @Nullable Halt halt;

  /** {@code relayEpoch} is zero while this node has no relay that writes. */
  BindingWatch(Pipeline pipeline, Source source, IntSupplier relayEpoch, Runnable endRelay) {
    this.pipeline = pipeline;
    this.source = source;
    this.relayEpoch = relayEpoch;
    this.endRelay = endRelay;
    witness = new RestoreWitness(pipeline.catalog(), new FirstShardsEnds(pipeline));
  }

  Role role() {
    return new Role(
        "catalog", INTERVAL_MILLIS, () -> true, () -> new Run(_ -> look(), () -> {}), () -> {});
  }

  /** As of the last look. May be called from any thread. */
  Optional<Halt> halt() {
    return Optional.ofNullable(halt);
  }

  private void look() {
    int relayed = relayEpoch.getAsInt();
    boolean lost = pipeline.isCatalogLost();
    Optional<Catalog.Binding> binding = lost ? Optional.empty() : pipeline.catalog().binding();
    halt = lost ? Halt.LOST_CATALOG : binding.flatMap(Catalog.Binding::halt).orElse(null);
    boolean ended =
        halt().filter(Halt::isOfAll).isPresent()
            || binding.filter(bound -> bound.epoch() != relayed).isPresent();
    if (ended && relayed != 0 && relayed == relayEpoch.getAsInt()) {
      endRelay.run();
    }
    // Until a relay has recorded a timeline, this process's may be that of a former primary.
    binding.filter(bound -> bound.timeline() != 0).ifPresent(this::followPrimary);
    witness.look(binding.orElse(null), relayed != 0);
  }

  /** A connection to a former primary that still answers would otherwise last for ever. */
  private void followPrimary(Catalog.Binding binding) {
    source.expect(binding.primary());
    source
        .latestPrimary()
        .filter(latest -> latest.replaces(binding.primary()))
        .ifPresent(latest -> pipeline.catalog().bind(binding.failedOverTo(latest)));
  }
}

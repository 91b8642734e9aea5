package dev.tidemark.recovery;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.Halts;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Halts the pipeline if Kafka and the source are both restored to one moment. All that they store
 * then looks like a restart, so only a node that has outlived it can tell.
 */
public final class RestoreWitness {
  /** Where one shard's journal and its reports end. A deleted topic takes back only one. */
  public record Ends(long journal, long reports) {
    boolean areBelow(Ends other) {
      return journal < other.journal && reports < other.reports;
    }
  }

  private record Sight(Binding binding, Ends ends) {}

  private final Consumer<Binding> halt;
  private final Supplier<Ends> ends;
  private @Nullable Sight last;

  public RestoreWitness(Catalog catalog, Supplier<Ends> ends) {
    this(
        ends,
        bound -> {
          var _ = Halts.raise(catalog, bound, Halt.ofAll(Halt.WENT_BACK));
        });
  }

  RestoreWitness(Supplier<Ends> ends, Consumer<Binding> halt) {
    this.halt = halt;
    this.ends = ends;
  }

  /** Kafka is asked only on a node that {@code relays}, or has done so. */
  public void look(@Nullable Binding now, boolean relays) {
    if (now == null || now.halt().isPresent() || (last != null && !continues(now, last.binding))) {
      last = null;
    } else if (last != null || relays) {
      Ends found = ends.get();
      if (last != null && found.reports < last.ends.reports) {
        // The journal's end is asked for first, and so may be from before the restore.
        found = ends.get();
      }
      if (last == null || !found.areBelow(last.ends)) {
        last = new Sight(now, found);
      } else if (now.boot() != last.binding.boot()) {
        // A source that has run on either sends the lost part again, or shows the loss itself.
        halt.accept(now);
      }
    }
  }

  /** False once {@code new-epoch} has dealt with whatever was lost. */
  private static boolean continues(Binding now, Binding earlier) {
    return now.history().seqBase() <= earlier.history().seqBase();
  }
}

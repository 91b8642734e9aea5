package dev.tidemark.merge.delivery;

import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the checkpoints hold of a transaction that its owner may have asked to commit.
 *
 * @param state null if it saved none
 * @param isCommitted what the checkpoints' own marker says
 */
public record Attempt(
    Manifest manifest, Offsets offsets, Slice place, @Nullable Slice state, boolean isCommitted) {
  /** Keeps only those that can be torn. An owner finishes them before it writes anything else. */
  public void addTo(List<Attempt> earlier) {
    if (isCommitted || !manifest.finishes()) {
      earlier.clear();
    }
    earlier.add(this);
  }

  public Attempt withIntents(Set<Destination> intents) {
    return new Attempt(manifest, offsets.withIntents(intents), place, state, isCommitted);
  }
}

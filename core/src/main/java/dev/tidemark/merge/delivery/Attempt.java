package dev.tidemark.merge.delivery;

import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the checkpoints hold of a transaction that its owner may have asked to commit.
 *
 * @param state null if it saved none
 */
public record Attempt(
    Manifest manifest, Offsets offsets, Slice place, @Nullable Slice state, Markers markers) {
  /** What the checkpoints' own markers say of it. */
  public enum Markers {
    COMMIT,
    ABORT,
    /** An abort directly follows the commit, as it does where Kafka has torn that. */
    BOTH
  }

  public boolean isCommitted() {
    return markers != Markers.ABORT;
  }

  public Attempt alsoAborted() {
    return new Attempt(manifest, offsets, place, state, Markers.BOTH);
  }

  /** Keeps only those that can be torn. An owner finishes them before it writes anything else. */
  public void addTo(List<Attempt> earlier) {
    if (isCommitted() || !manifest.finishes()) {
      earlier.clear();
    }
    earlier.add(this);
  }

  public Attempt withIntents(Set<Destination> intents) {
    return new Attempt(manifest, offsets.withIntents(intents), place, state, markers);
  }
}

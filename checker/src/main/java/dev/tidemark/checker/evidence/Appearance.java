package dev.tidemark.checker.evidence;

import java.util.HashMap;
import java.util.Map;

/**
 * What a lane's records have looked like. Keeping that for every record would cost more than the
 * records do, so each feature is kept once, with the first and the last seq that had it.
 */
public final class Appearance {
  private final Map<Feature, Seqs> features = new HashMap<>();

  /** Something about a record that its schema must agree with. */
  public sealed interface Feature {}

  public record Place(String topic, int partition, String format) implements Feature {}

  /**
   * A value other than NULL.
   *
   * @param kind how the format writes it: as an integer, a boolean, text, or something else
   */
  public record Value(String column, String kind) implements Feature {}

  public record Seqs(long first, long last) {}

  public void add(Feature feature, long seq) {
    features.merge(feature, new Seqs(seq, seq), (old, _) -> new Seqs(old.first, seq));
  }

  public Map<Feature, Seqs> features() {
    return features;
  }
}

package dev.tidemark.model.chunk;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The covered part of a table. The value axis is cut into strips, each with its covered hashes.
 * Neighbours that are alike merge, so the size follows the number of reads under way and not the
 * number of chunks done.
 */
public final class Coverage {
  private record Strip(List<String> from, HashSpans hashes) {}

  private final ValueAxis axis;
  private final NavigableMap<Point, Strip> strips = new TreeMap<>();

  public Coverage(ValueAxis axis, List<Chunk> covered) {
    this.axis = axis;
    strips.put(Point.BOTTOM, new Strip(List.of(), HashSpans.NONE));
    covered.forEach(this::add);
  }

  public boolean contains(Slice image, long hash) {
    Point point = strips.size() == 1 ? Point.BOTTOM : axis.of(image);
    return stripAt(point).hashes().contains(hash);
  }

  public boolean isComplete() {
    return strips.size() == 1 && stripAt(Point.BOTTOM).hashes().equals(HashSpans.ALL);
  }

  /** Whether the chunk has an area, and none of it is covered. */
  public boolean admits(Chunk chunk) {
    Point from = axis.from(chunk.range());
    Point to = axis.to(chunk.range());
    return chunk.fromHash() < chunk.toHash()
        && from.compareTo(to) < 0
        && strips.subMap(requireNonNull(strips.floorKey(from)), to).values().stream()
            .noneMatch(strip -> strip.hashes().overlaps(chunk.fromHash(), chunk.toHash()));
  }

  /** Covers a chunk that it {@linkplain #admits admits}. */
  public void add(Chunk chunk) {
    Point from = axis.from(chunk.range());
    Point to = axis.to(chunk.range());
    cut(strips, from, chunk.range().from());
    cut(strips, to, chunk.range().to());
    strips
        .subMap(from, to)
        .replaceAll((point, strip) ->
            new Strip(strip.from(), strip.hashes().toggle(chunk.fromHash(), chunk.toHash())));
    for (Point edge : List.copyOf(strips.subMap(from, true, to, true).keySet())) {
      Map.Entry<Point, Strip> below = strips.lowerEntry(edge);
      if (below != null && below.getValue().hashes().equals(stripAt(edge).hashes())) {
        strips.remove(edge);
      }
    }
  }

  public List<Chunk> covered() {
    return chunks(strips, hashes -> hashes);
  }

  /** What is left, in order, cut at these bounds. */
  public List<Chunk> uncovered(Map<Point, List<String>> bounds) {
    NavigableMap<Point, Strip> pieces = new TreeMap<>(strips);
    bounds.forEach((point, bound) -> cut(pieces, point, bound));
    return chunks(pieces, HashSpans::complement);
  }

  private Strip stripAt(Point point) {
    return requireNonNull(strips.floorEntry(point)).getValue();
  }

  private static void cut(NavigableMap<Point, Strip> strips, Point point, List<String> bound) {
    if (!bound.isEmpty()) {
      HashSpans hashes = requireNonNull(strips.floorEntry(point)).getValue().hashes();
      strips.putIfAbsent(point, new Strip(bound, hashes));
    }
  }

  private static List<Chunk> chunks(
      NavigableMap<Point, Strip> strips, Function<HashSpans, HashSpans> select) {
    List<Strip> ordered = List.copyOf(strips.values());
    List<Chunk> chunks = new ArrayList<>();
    for (int index = 0; index < ordered.size(); index++) {
      Strip strip = ordered.get(index);
      List<String> to = index + 1 < ordered.size() ? ordered.get(index + 1).from() : List.of();
      select.apply(strip.hashes()).addChunks(new Range(strip.from(), to), chunks);
    }
    return chunks;
  }
}

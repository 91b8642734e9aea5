package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.CountedRow;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Emits a repair's chunk for consumers that go by key: where it replaces a key's row, that is one
 * update. A delete and a read would make a sink drop the row, and all that cascades from it.
 *
 * <p>Rows come in the order of their keys' hashes. Keys such as 1.1 and 1.10 always share one, so
 * the rows of a hash are paired by their very keys.
 */
final class KeyedRepairEmitter {
  private record Replacement(Slice before, Slice after) {}

  private final LaneOutput output;
  private final RowHasher hasher;
  private final Segment.Builder unpaired;

  /** The rows of the latest hash. */
  private final List<CountedRow> alike = new ArrayList<>();

  private long alikeHash;

  KeyedRepairEmitter(LaneOutput output, RowHasher hasher, Change.Origin origin) {
    this.output = output;
    this.hasher = hasher;
    unpaired = new Segment.Builder(rows -> output.emitter.rows(output.lane(), rows, origin));
  }

  /** Formats with counts keep to reads and deletes, which their consumers add up. */
  static boolean appliesTo(Capture capture) {
    return !capture.settings().format().hasCounts() && !capture.shape().key().isEmpty();
  }

  void add(Segment rows) {
    rows.forEach(this::add);
  }

  void finish() {
    releaseAlike();
    unpaired.flush();
  }

  private void add(Slice image, long count) {
    long hash = hasher.hash(image);
    if (hash != alikeHash) {
      releaseAlike();
      alikeHash = hash;
    }
    alike.add(new CountedRow(image, count));
  }

  private void releaseAlike() {
    Map<List<@Nullable Slice>, CountedRow> deleted = new LinkedHashMap<>();
    List<CountedRow> others = new ArrayList<>();
    for (CountedRow row : alike) {
      if (row.count() != -1 || deleted.putIfAbsent(keyOf(row), row) != null) {
        others.add(row);
      }
    }
    alike.clear();

    List<Replacement> replaced = new ArrayList<>();
    List<CountedRow> alone = new ArrayList<>();
    for (CountedRow row : others) {
      CountedRow old = row.count() == 1 && !deleted.isEmpty() ? deleted.remove(keyOf(row)) : null;
      if (old == null) {
        alone.add(row);
      } else {
        replaced.add(new Replacement(old.image(), row.image()));
      }
    }

    // Two texts of one number can have the same Kafka key, so no delete may follow a row.
    alone.addAll(deleted.values());
    alone.sort(Comparator.comparing(row -> row.count() > 0));
    alone.forEach(row -> unpaired.add(alikeHash, row.image(), row.count()));
    for (Replacement one : replaced) {
      unpaired.flush();
      output.emitter.correct(output.lane(), one.before(), one.after());
    }
  }

  private List<@Nullable Slice> keyOf(CountedRow row) {
    List<@Nullable Slice> key = new ArrayList<>();
    output.capture().shape().key().forEach(place -> key.add(Image.cell(row.image(), place)));
    return key;
  }
}

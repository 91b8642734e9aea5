package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Page;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.model.row.RowHasher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The pages on which the simulated source stores rows. Equal rows lie on different pages, most
 * updates move their row, and a new file moves them all.
 */
final class StoredPages {
  /**
   * What a snapshot takes for the end of a table. Some rows lie beyond, as if it had grown since.
   */
  static final long EXTENT = 20;

  private static final long PAGES = 24;

  /** Whether this source tells pages, as one with the extension for that does. */
  boolean areTold;

  /** Whether it says that it does, and then knows none. */
  boolean lookUpsFail;

  /** The relations that the coordinator has been about to start by page. */
  final Set<Long> askedFor = new HashSet<>();

  private final Map<Map.Entry<Long, Slice>, Long> seeds = new HashMap<>();
  private final List<Pages> changes = new ArrayList<>();

  long numberOf(long row, Slice image, long file) {
    return Math.floorMod(seedOf(row, image) * (2 * file + 1) / 3, PAGES);
  }

  /** DDL has given the row another image, and left it where it was. */
  void keepInPlace(long row, Slice before, Slice after) {
    seeds.put(Map.entry(row, after), seedOf(row, before));
  }

  private long seedOf(long row, Slice image) {
    return seeds.getOrDefault(
        Map.entry(row, image), new RowHasher(List.of()).hash(image) / 7 + row * 7919);
  }

  /** Returns the change's address. */
  long noteChange(Relation table, long row, Slice before, Slice after) {
    changes.add(new Pages(pageOf(table, row, before), pageOf(table, row, after)));
    return changes.size();
  }

  Pages at(long address) {
    return lookUpsFail ? Pages.UNKNOWN : changes.get((int) address - 1);
  }

  private Page pageOf(Relation table, long row, Slice image) {
    return image == null ? Page.UNKNOWN : new Page(table.file, numberOf(row, image, table.file));
  }
}

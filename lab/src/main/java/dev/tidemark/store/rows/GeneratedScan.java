package dev.tidemark.store.rows;

import dev.tidemark.store.protocol.RowGenerator;

/** The generated rows of a range, passed on between the stored entries that lie on top of them. */
final class GeneratedScan {
  private final Table table;
  private final RowGenerator generator;
  private final View.RowVisitor visitor;
  private final long endId;
  private long nextId;
  private long hiddenId;

  GeneratedScan(Table table, KeyRange range, View.RowVisitor visitor) {
    this.table = table;
    this.visitor = visitor;
    generator = table.generator();
    nextId = table.firstGeneratedFrom(range.from());
    endId = table.firstGeneratedFrom(range.to());
  }

  /** Passes on the rows with a lower id than a stored entry, and drops the one that it replaces. */
  boolean passBelow(byte[] storedKey) {
    long id = Table.generatedId(storedKey);
    boolean goOn = pass(Math.min(id, endId));
    if (table.generatedAt(storedKey) != null) {
      hiddenId = id;
    }
    return goOn;
  }

  boolean passRest() {
    return pass(endId);
  }

  private boolean pass(long belowId) {
    for (; nextId < belowId; nextId++) {
      if (nextId != hiddenId && !visitor.visit(1, generator.row(nextId))) {
        return false;
      }
    }
    return true;
  }
}

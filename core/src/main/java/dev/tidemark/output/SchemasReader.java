package dev.tidemark.output;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import java.util.function.Consumer;

/** The committed records of the schemas topic. Safe to share between threads. */
public interface SchemasReader {
  /** Visits in order the values that describe this lane, and perhaps some of others. */
  void readSchemas(Placement table, int lane, Consumer<Slice> visitor);
}

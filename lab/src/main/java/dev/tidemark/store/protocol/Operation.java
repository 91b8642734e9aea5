package dev.tidemark.store.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.bytes.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Transaction}. Tables are named by their relation. */
public sealed interface Operation {
  record Insert(long relation, Slice image, long copies) implements Operation {}

  record Update(long relation, List<Condition> where, List<Edit> edits, long limit)
      implements Operation {}

  record Delete(long relation, List<Condition> where, long limit) implements Operation {}

  /** A message that goes into the log and changes no table. */
  record Message(String channel, Slice content) implements Operation {}

  /** A change to the catalog. It waits for the table's writers, and later ones wait for it. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "operation")
  sealed interface Define extends Operation {}

  record Create(TableSpec spec) implements Define {}

  record Truncate(long relation) implements Define {}

  record Drop(long relation) implements Define {}

  record Rename(long relation, String schema, String name) implements Define {}

  /** Existing rows get {@code fill}. Unless that is NULL, the table is rewritten. */
  record AddColumn(long relation, ColumnSpec column, @Nullable String fill) implements Define {}

  /** Rewrites the table. The column must be in no key or index. */
  record DropColumn(long relation, int column) implements Define {}
}

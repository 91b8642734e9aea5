package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Says why an included table may be meant to be left out. */
public interface ExclusionCheck {

  /** The table is a partition of {@code parents}. {@code all} lists the source's tables. */
  Optional<SourceAdmin.Problem> about(
      TableName table, List<TableName> parents, Supplier<List<TableName>> all);
}

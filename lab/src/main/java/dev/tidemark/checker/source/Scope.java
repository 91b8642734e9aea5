package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceOptions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which tables and columns the pipeline was asked to capture. Tables go by their printed names. */
public final class Scope {
  private final SourceOptions options;

  public Scope(SourceOptions options) {
    this.options = options;
  }

  /** Null if the table is not captured. */
  public @Nullable Captured table(String schema, String table) {
    TableName name = new TableName(schema, table);
    boolean tidemarksOwn = table.equals("tidemark_state") && schema.startsWith("tidemark_");
    return !tidemarksOwn && options.included().test(name)
        ? new Captured(name.toString(), options.excludedColumns().apply(name))
        : null;
  }

  public record Captured(String name, Set<String> excluded) {
    /** What a value adds to its row's identity. */
    long cell(String column, @Nullable String text) {
      return text == null || excluded.contains(column)
          ? 0
          : RowIdentity.cell(RowIdentity.column(column), text);
    }

    /** A key that is partly excluded is no key. */
    List<String> key(List<String> columns) {
      return columns.stream().anyMatch(excluded::contains) ? List.of() : columns;
    }
  }
}

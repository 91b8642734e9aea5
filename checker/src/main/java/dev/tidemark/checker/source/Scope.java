package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which tables and columns the pipeline was asked to capture. Tables go by their printed names. */
public interface Scope {
  /** Null if the table is not captured. */
  @Nullable Captured table(String schema, String table);

  record Captured(String name, Set<String> excluded) {
    /** What a value adds to its row's identity. */
    long cell(String column, @Nullable String text) {
      return text == null || excluded.contains(column)
          ? 0
          : RowIdentity.cell(RowIdentity.column(column), text);
    }

    /** Leaves the excluded columns out. A key that is partly excluded is no key. */
    public Columns columns(List<String> key, Map<String, String> types) {
      Map<String, String> captured = new LinkedHashMap<>(types);
      captured.keySet().removeAll(excluded);
      return new Columns(key.stream().anyMatch(excluded::contains) ? List.of() : key, captured);
    }
  }
}

package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.RowIdentity;
import java.util.ArrayList;
import java.util.Iterator;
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
    /** The identity of the row with these values, which are in the order of their columns. */
    long row(Map<String, @Nullable String> values) {
      Map<String, @Nullable String> captured = new LinkedHashMap<>(values);
      captured.keySet().removeAll(excluded);
      Iterator<@Nullable String> shown =
          LargeValues.shown(new ArrayList<>(captured.values())).iterator();
      long sum = 0;
      for (String column : captured.keySet()) {
        String text = shown.next();
        sum += text == null ? 0 : RowIdentity.cell(RowIdentity.column(column), text);
      }
      return RowIdentity.row(sum);
    }

    /** Leaves the excluded columns out. A key that is partly excluded is no key. */
    public Columns columns(List<String> key, Map<String, String> types) {
      Map<String, String> captured = new LinkedHashMap<>(types);
      captured.keySet().removeAll(excluded);
      return new Columns(key.stream().anyMatch(excluded::contains) ? List.of() : key, captured);
    }
  }
}

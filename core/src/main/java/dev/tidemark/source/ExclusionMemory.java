package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What all nodes know of the columns that are withheld. Each call asks the catalog. */
public interface ExclusionMemory {
  /** For a source that is used without a pipeline, and so goes by its config alone. */
  ExclusionMemory NONE =
      new ExclusionMemory() {
        @Override
        public Known read() {
          return new Known(Map.of(), Map.of(), Map.of(), Map.of(), Map.of());
        }

        @Override
        public boolean revise(List<Withholding> records) {
          return true;
        }

        @Override
        public boolean isRouted(long relation, TableName name) {
          return true;
        }
      };

  /**
   * The catalog at one time.
   *
   * @param byName the latest record with each name, of whichever relation or history, or else the
   *     latest that once had it
   * @param routedNames by relation, the names under which it has been captured
   * @param aliases by listed name, the other names under which any table withholds its values
   * @param suspects by listed name, those under which any table may have them
   */
  record Known(
      Map<Long, Withholding> byRelation,
      Map<TableName, Withholding> byName,
      Map<Long, List<TableName>> routedNames,
      Map<String, Set<String>> aliases,
      Map<String, Set<String>> suspects) {}

  Known read();

  /** False if another writer has overtaken any of these. */
  boolean revise(List<Withholding> records);

  /** Whether a coordinator has started the relation under this name, or is about to. */
  boolean isRouted(long relation, TableName name);
}

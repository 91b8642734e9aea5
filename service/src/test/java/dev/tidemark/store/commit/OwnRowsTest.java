package dev.tidemark.store.commit;

import static dev.tidemark.store.EmbeddedStore.keyedSpec;
import static dev.tidemark.store.EmbeddedStore.row;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.rows.RowStore;
import dev.tidemark.store.rows.Statistics;
import dev.tidemark.store.rows.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnRowsTest {
  /** An update has moved a row to a key whose own row a rival deleted just after the search. */
  @Test
  void aRowThatIsGoneDoesNotPassForTheOneThatHasTakenItsKey(@TempDir Path directory)
      throws IOException {
    TableSpec spec = keyedSpec("t");
    Table table =
        new Table(new TableDefinition(1, 1, 1, spec, List.of()), Statistics.starting(spec, 0));
    try (RowStore rows = RowStore.open(directory.resolve("rows"), false)) {
      OwnRows own = new OwnRows(table, rows, new HeldLocks(new Locks()));
      own.add(row(2), 1);

      assertThatThrownBy(() -> own.remove(row(2, 0), 1)).isInstanceOf(Conflict.class);
    }
  }
}

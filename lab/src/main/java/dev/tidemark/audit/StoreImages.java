package dev.tidemark.audit;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.source.Scope;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.TableSpec;
import org.jspecify.annotations.Nullable;

/** Gives the store's images of one table their {@linkplain RowIdentity identities}. */
public final class StoreImages {
  private final long[] columns;
  private final boolean[] captured;

  public StoreImages(Scope.Captured table, TableSpec spec) {
    columns = new long[spec.columns().size()];
    captured = new boolean[columns.length];
    for (int index = 0; index < columns.length; index++) {
      ColumnSpec column = spec.columns().get(index);
      columns[index] = RowIdentity.column(column.name());
      captured[index] = !table.excluded().contains(column.name());
    }
  }

  /** An image is a run of cells, each its length plus one and then its text, or zero for NULL. */
  public long identity(@Nullable Slice image) {
    if (image == null) {
      return RowIdentity.NONE;
    }
    long sum = 0;
    ByteReader cells = new ByteReader(image);
    for (int index = 0; cells.hasMore(); index++) {
      Slice cell = cells.readSized();
      sum +=
          cell != null && captured[index]
              ? RowIdentity.cell(columns[index], cell.array(), cell.offset(), cell.length())
              : 0;
    }
    return RowIdentity.row(sum);
  }
}

package dev.tidemark.store.rows;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies a table's rows into the storage of a definition with other columns. */
public final class Rewrite {
  private static final int BATCH_BYTES = 16 << 20;

  private Rewrite() {}

  /** Columns are matched by name, and a new one gets {@code fill}. */
  public static void run(RowStore rows, View view, Table from, Table to, @Nullable Slice fill) {
    List<Integer> sources =
        to.spec().columns().stream().map(each -> from.spec().columnIndex(each.name())).toList();
    String filled = fill == null ? null : fill.text();
    RowBatch batch = new RowBatch(rows);
    long[] batchedBytes = {0};
    // A replica may have copied part of the primary's rewrite.
    rows.deleteStorage(to.definition().storage());
    view.scan(
        from,
        KeyRange.under(from.prefix(0)),
        (copies, image) -> {
          List<@Nullable String> old = Image.values(image, from.spec().columns().size());
          List<@Nullable String> values = new ArrayList<>();
          sources.forEach(source -> values.add(source < 0 ? filled : old.get(source)));
          Slice row = Image.of(values);
          to.check(row);
          batch.add(to, row, copies);
          batchedBytes[0] += row.length();
          if (batchedBytes[0] >= BATCH_BYTES) {
            batch.write();
            batchedBytes[0] = 0;
          }
          return true;
        });
    batch.write();
  }
}

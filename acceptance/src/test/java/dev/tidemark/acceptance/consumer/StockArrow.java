package dev.tidemark.acceptance.consumer;

import dev.tidemark.acceptance.history.Row;
import dev.tidemark.checker.evidence.Emptying;
import dev.tidemark.checker.evidence.Received;
import dev.tidemark.checker.evidence.RowIdentity;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** The checker has a small reader of its own, so this shows that Arrow's gets the same rows. */
public final class StockArrow {
  private StockArrow() {}

  public static void requireSame(byte[] value, List<Received> expected) {
    Iterator<Received> records = expected.iterator();
    try (RootAllocator allocator = new RootAllocator();
        ArrowStreamReader reader =
            new ArrowStreamReader(
                new ByteArrayInputStream(value), allocator, CommonsCompressionFactory.INSTANCE)) {
      while (reader.loadNextBatch()) {
        VectorSchemaRoot batch = reader.getVectorSchemaRoot();
        for (int i = 0; i < batch.getRowCount(); i++) {
          int index = i;
          requireSame(name -> batch.getVector(name).getObject(index), records.next());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    require(!records.hasNext());
  }

  private static void requireSame(Function<String, Object> field, Received record) {
    boolean business =
        field.apply("origin") == null && field.apply("txid") != null && !record.truncates();
    Received stock =
        new Received(
            (Long) field.apply("seq"),
            (Long) field.apply("pos"),
            (Long) field.apply("count"),
            Row.identity(row(field.apply("before"))),
            Row.identity(row(field.apply("after"))),
            business ? RowIdentity.commit((Long) field.apply("txid"), (Long) field.apply("ts")) : 0,
            record.digest(),
            field.apply("op").toString().equals("read"),
            (Boolean) field.apply("last"),
            (Boolean) field.apply("exact"),
            Emptying.ofOrigin(Objects.toString(field.apply("origin"), null)));
    require(stock.equals(record));
  }

  private static void require(boolean same) {
    if (!same) {
      throw new IllegalStateException("Arrow's own reader gets other rows");
    }
  }

  private static Row row(Object struct) {
    if (struct == null) {
      return null;
    }
    Map<String, String> cells = new HashMap<>();
    ((Map<?, ?>) struct)
        .forEach((column, cell) -> {
          if (cell != null) {
            cells.put(
                column.toString(),
                cell instanceof Boolean flag ? (flag ? "t" : "f") : cell.toString());
          }
        });
    return new Row(cells);
  }
}

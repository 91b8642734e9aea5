package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.EmbeddedStore.same;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.RowGenerator;
import dev.tidemark.store.protocol.Transaction;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Ranges, samples and pieces, over stored and generated rows. */
@Timeout(60)
class RangeTest {
  private static final List<Integer> BY_ID = List.of(0);

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource(GeneratedRows.Access.class)
  void realWritesLieOnTopOfGeneratedRows(GeneratedRows.Access access) {
    RowGenerator generator = new RowGenerator(7);
    Map<Slice, Long> expected =
        EmbeddedStore.count(
            images -> LongStream.rangeClosed(3, 999).mapToObj(generator::row).forEach(images));
    try (EmbeddedStore store = new EmbeddedStore(directory.resolve("primary"))) {
      long table = store.create(new GeneratedRows(7, 1_000).table("public", "big", access));
      Transaction writes =
          new Transaction()
              .delete(table, List.of(Condition.below(0, "3")), Transaction.ALL)
              .update(table, same(0, 1_000), List.of(Edit.set(0, "-5")), 1)
              .update(table, same(0, 500), List.of(Edit.set(9, "edited")), 1)
              .delete(table, Condition.row(Image.values(generator.row(600), 10)), 1)
              .insert(table, generator.row(600))
              .insert(table, generator.row(2_000));
      expected.put(edited(generator.row(1_000), 0, "-5"), 1L);
      expected.put(edited(generator.row(500), 9, "edited"), 1L);
      expected.remove(generator.row(500));
      expected.put(Slice.of(generator.row(2_000).toArray()), 1L);
      if (access != GeneratedRows.Access.KEYED) {
        writes.insert(table, generator.row(700), 2);
        writes.insert(table, edited(generator.row(701), 9, "twin"));
        expected.put(generator.row(700), 3L);
        expected.put(edited(generator.row(701), 9, "twin"), 1L);
      }
      store.commit(writes);
      store.restart();

      assertThat(store.rows(table)).isEqualTo(expected);
      try (EmbeddedStore replica = store.replica(directory.resolve("replica"));
          StoreSnapshot snapshot = replica.client().snapshot(table, store.client().look(table))) {
        assertThat(byChunks(snapshot, table, 99)).isEqualTo(expected);
        assertThat(byPieces(snapshot, table, 7)).isEqualTo(expected);
        assertThat(snapshot.sample(table, BY_ID, 4))
            .containsExactly(List.of("251"), List.of("501"), List.of("751"), List.of("2000"));
      }
      store.commit(new Transaction().truncate(table));
      assertThat(store.rows(table)).isEmpty();
    }
  }

  @Test
  void aTableOfTerabytesAnswersAtOnce() {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      GeneratedRows rows = new GeneratedRows(1, 150_000_000_000L);
      long table = store.create(rows.table("public", "big", GeneratedRows.Access.KEYED));
      store.commit(new Transaction().delete(table, same(0, 100_000_000_001L), 1));
      try (StoreSnapshot snapshot = store.client().snapshot()) {
        List<String> from = List.of("100000000000");
        List<String> to =
            snapshot
                .boundAfter(new Request.Read(table, BY_ID, from, List.of()), 5_000)
                .orElseThrow();
        Request.Read range = new Request.Read(table, BY_ID, from, to);
        Map<Slice, Long> read = EmbeddedStore.count(images -> snapshot.read(range, images));
        assertThat(read).hasSize(4_999);
        assertThat(read.keySet().stream().mapToInt(Slice::length).average().orElseThrow())
            .isBetween(0.95 * GeneratedRows.ROW_BYTES, 1.1 * GeneratedRows.ROW_BYTES);
      }
    }
  }

  @Test
  void theSampleOfAStoredTableCutsItEvenly() {
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      long table = store.create(EmbeddedStore.keyedSpec("orders"));
      Transaction fill = new Transaction();
      IntStream.range(0, 40_000).forEach(id -> fill.insert(table, row(id * (long) id)));
      store.commit(fill);
      try (StoreSnapshot snapshot = store.client().snapshot()) {
        List<List<String>> sample = snapshot.sample(table, BY_ID, 4);
        assertThat(sample).hasSize(4);
        for (int part = 0; part < 4; part++) {
          double rank = Math.sqrt(Double.parseDouble(sample.get(part).getFirst()));
          assertThat(Math.abs(rank - 10_000 * (part + 1))).isLessThan(4_000);
        }
        assertThat(byPieces(snapshot, table, 5)).hasSize(40_000).doesNotContainValue(2L);
      }
    }
  }

  private static Map<Slice, Long> byChunks(StoreSnapshot snapshot, long table, int rows) {
    return EmbeddedStore.count(images -> {
      List<String> from = List.of();
      do {
        Request.Read rest = new Request.Read(table, BY_ID, from, List.of());
        List<String> to = snapshot.boundAfter(rest, rows).orElse(List.of());
        snapshot.read(new Request.Read(table, BY_ID, from, to), images);
        from = to;
      } while (!from.isEmpty());
    });
  }

  private static Map<Slice, Long> byPieces(StoreSnapshot snapshot, long table, int pieces) {
    return EmbeddedStore.count(images ->
        IntStream.range(0, pieces)
            .forEach(piece -> snapshot.readPiece(table, piece, pieces, images)));
  }

  private static Slice edited(Slice image, int column, String value) {
    List<String> values = Image.values(image, GeneratedRows.COLUMNS.size());
    values.set(column, value);
    return Image.of(values);
  }
}

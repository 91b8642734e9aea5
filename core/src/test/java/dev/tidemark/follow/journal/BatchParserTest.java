package dev.tidemark.follow.journal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchParserTest {
  /** An entry that waits anywhere must not keep its whole batch alive. */
  @Test
  void noKindOfEntryIsAViewOfItsBatch() {
    Capture table = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    BatchBuilder batch = new BatchBuilder();
    batch.begin(7, 8, 9);
    batch.row(1, 1, 1, Samples.image("1", "a"), Samples.image("1", "b".repeat(1 << 20)));
    batch.truncate(2, 1);
    batch.altered(3, 1, new Description.Usable(table.shape()), false);
    batch.mark(4, Slice.of(Fixtures.start(table, 0, 0, false, 0, 0).encode()));
    batch.commit();
    byte[] stored =
        batch.finish(Fixtures.lineage(0, 0, 0, 0, 0), 0, Cursor.after(6), Cursor.after(7), 0);
    List<Entry> expected = entries(stored.clone());

    List<Entry> parsed = entries(stored);
    Arrays.fill(stored, (byte) 0);

    assertThat(parsed).isEqualTo(expected);
    assertThat(parsed.stream().<Class<?>>map(Entry::getClass))
        .containsExactlyInAnyOrder(Entry.class.getPermittedSubclasses());
  }

  private static List<Entry> entries(byte[] stored) {
    List<Entry> entries = new ArrayList<>();
    BatchParser.parse(Slice.of(stored)).entries().forEach(entries::add);
    return entries;
  }
}

package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.EmbeddedStore.same;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.LogBlock;
import dev.tidemark.store.protocol.LogEntries;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.RowGenerator;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Wire;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saved bytes. A change here needs a new format version. */
class FormatTest {
  private static final String TRANSACTION =
      "010302060231000261020301030200000001023100020235020101032d31020002620303ffffffff"
          + "ffffffff7f0004076f7264657273036869052b017b226f7065726174696f6e223a225472756e6361"
          + "7465222c2272656c6174696f6e223a337dc69dbc94";
  private static final String FRAME =
      "000000070100783e643dc6000000070101782dc6a5b10000000701027819210d2800000007010378"
          + "0a83955f0000000701047870ee5c1a00000007010578634cc46d";
  private static final String LOG =
      "0000002a01000000000000000900066451587d50000000000001030302310003076f726465727303"
          + "68695f09bfb8";

  @Test
  void transactionsAndFrames() throws IOException {
    List<Condition> where =
        List.of(Condition.same(2, null), Condition.atLeast(0, "1"), Condition.below(0, "5"));
    Transaction transaction =
        new Transaction()
            .insert(3, row(1, null, "a"), 2)
            .update(3, where, List.of(Edit.add(1, -1), Edit.set(2, "b")), 1)
            .delete(3, List.of(), Transaction.ALL)
            .message("orders", Slice.utf8("hi"))
            .truncate(3);
    assertThat(hex(transaction.bytes().toArray())).isEqualTo(TRANSACTION);

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Wire wire = new Wire(new ByteArrayInputStream(new byte[0]), out);
    for (String kind : List.of("JSON", "FAILURE", "COMMIT", "BEGIN", "DATA", "SUBMIT")) {
      wire.write(Wire.Kind.valueOf(kind), Slice.utf8("x"));
    }
    wire.flush();
    assertThat(hex(out.toByteArray())).isEqualTo(FRAME);
  }

  @Test
  void logBlocks() {
    LogEntries entries = new LogEntries();
    entries.change(3, row(1), null);
    entries.message("orders", Slice.utf8("hi"));
    assertThat(hex(LogBlock.encode(9, 1_799_150_400_000_000L, entries.blocks()))).isEqualTo(LOG);
    assertThat(Arrays.toString(TableDefinition.Cause.values()))
        .isEqualTo("[CREATED, ALTERED, REWRITTEN, TRUNCATED, DROPPED]");
  }

  @Test
  void generatedRows() {
    assertThat(String.join("|", Image.values(new RowGenerator(1).row(42), 10)))
        .isEqualTo(
            "42|18|4180398|6YGVW19X1EBXSY8E|in_transit|5006.98|f|2021-11-26 22:02:25+00|323 F"
                + "oundry Way Felixstowe 4060KH|invoice seal required dock keep required checked ke"
                + "ep code booking forklift 29PCCC41571H");
  }

  /** The folder has a checkpoint, log to replay after it, a cursor and a generated table. */
  @Test
  void aDataFolder(@TempDir Path directory) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(FormatTest.class.getResourceAsStream("folder-version-1.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    try (EmbeddedStore store = new EmbeddedStore(directory)) {
      List<Long> tables = store.client().list().stream().map(Reply.Listing::relation).toList();
      assertThat(store.client().status().cursors()).containsOnlyKeys("orders");
      assertThat(store.rows(tables.get(0))).containsOnlyKeys(row(1, 7, "a"), row(2));
      assertThat(store.rows(tables.get(1))).isEqualTo(Map.of(row(1, 7), 4L));
      assertThat(store.rows(tables.get(2))).containsOnlyKeys(new RowGenerator(1).row(2));

      Transaction deletes =
          new Transaction()
              .delete(tables.get(0), same(1, 7), 1)
              .delete(tables.get(1), Condition.row(Arrays.asList("1", "7", null)), 9);
      assertThat(store.commit(deletes).rows()).as("rows are found by their old keys").isEqualTo(5);
    }
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }
}

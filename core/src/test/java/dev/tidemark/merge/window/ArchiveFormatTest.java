package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.merge.window.ArchiveFormat.Address;
import dev.tidemark.merge.window.ArchiveFormat.IndexEntry;
import dev.tidemark.model.mark.StoredScan.PagesRead;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveFormatTest {
  @Test
  void savedChangesAreReadWhole() {
    List<Object> seen = new ArrayList<>();

    WindowBuffer.read(
        ArchiveFormat.openChanges(
            HexFormat.of().parseHex("010d28b52ffd200d69000000000000000000050601020237da89b8ef")),
        (hash, txid, count, image) -> seen.addAll(List.of(hash, txid, count, image)));

    assertThat(seen).containsExactly(5L, 6L, -1L, Image.of(List.of("7")));
  }

  @Test
  void savedTokensAreReadWhole() {
    assertThat(ArchiveFormat.openTokens(HexFormat.of().parseHex("0105ac02021306035b009d")))
        .containsExactly(new PagesRead(5, new Token(300, List.of(290L, 293L))));
  }

  @Test
  void aSavedIndexIsReadWhole() {
    assertThat(
            ArchiveFormat.openIndex(HexFormat.of().parseHex("0101c80103000000000000000490564911")))
        .containsExactly(new IndexEntry(1, 200, new Address(3, 4)));
  }
}

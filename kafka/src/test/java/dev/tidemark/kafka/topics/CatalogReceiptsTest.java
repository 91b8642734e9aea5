package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.topics.CatalogReceipts.Receipt;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class CatalogReceiptsTest {
  private static final String SAVED =
      "017b22746f7069634964223a226964222c226f6666736574223a362c22636865636b73756d223a32"
          + "3033393931373738302c2265706f6368223a327dfc09787d";

  @Test
  void aSavedReceiptIsReadAndStillFitsItsRecord() {
    var receipt = new Receipt("id", 6, CatalogReceipts.checksum(Slice.utf8("record")), 2);

    assertThat(HexFormat.of().formatHex(receipt.encode().toArray())).isEqualTo(SAVED);
    assertThat(Receipt.decode(Slice.of(HexFormat.of().parseHex(SAVED)))).isEqualTo(receipt);
  }
}

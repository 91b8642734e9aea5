package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.evidence.Findings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlobPiecesTest {
  private static final String ABC =
      "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad:";

  /** Each piece is its index and its text. */
  @ParameterizedTest
  @CsvSource({"0ab 1c, 0", "0ab 0ab 1c 1c, 0", "0ab, 1", "1c 0ab, 1", "0ab 1d, 1", "0ab 1c 1d, 1"})
  void aReferenceNeedsAllItsPiecesInOrder(String pieces, int faults) {
    Findings findings = new Findings();
    BlobPieces blobs = new BlobPieces(findings);
    new Images(true, blobs::referTo).add("note", "text", BlobPieces.PREFIX + ABC + 3);
    for (String piece : pieces.split(" ", -1)) {
      blobs.add(ABC + piece.charAt(0), piece.substring(1).getBytes(UTF_8));
    }
    blobs.check();

    assertThat(findings.list()).hasSize(faults);
  }
}

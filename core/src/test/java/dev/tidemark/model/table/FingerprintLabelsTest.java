package dev.tidemark.model.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Fingerprint.Label;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FingerprintLabelsTest {
  private static final String SAVED_HEARTBEAT =
      """
      027b226d61726b223a22486561727462656174222c22746f6b656e223a7b22656e64223a352c2272756e6e696e\
      67223a5b5d7d2c2273696e6365223a302c2266696e6765727072696e7473223a5b7b2272656c6174696f6e223a\
      372c2266696c65223a382c226f766572666c6f7746696c65223a392c226669656c6473223a5b5d2c2266616374\
      73223a5b335d2c226c6162656c73223a5b7b226964656e74697479223a342c2276657273696f6e223a352c2270\
      6c616365223a367d5d7d5d7ddc208128\
      """;

  @Test
  void savedLabelsAreReadWhole() {
    Mark mark = Mark.decode(Slice.of(HexFormat.of().parseHex(SAVED_HEARTBEAT)));

    assertThat(((Mark.Heartbeat) mark).fingerprints()).containsExactly(with(new Label(4, 5, 6)));
  }

  @Test
  void aLabelMayGetANewVersionOnlyWithANewPlace() {
    Fingerprint older = with(new Label(4, 5, 6));

    assertThat(with(new Label(4, 50, 60), new Label(1, 2, 3)).continues(older)).isTrue();
    assertThat(with(new Label(4, 50, 6)).continues(older)).isFalse();
    assertThat(with(new Label(40, 50, 60)).continues(older)).isFalse();
  }

  private static Fingerprint with(Label... labels) {
    return new Fingerprint(7, 8, 9, List.of(), List.of(3L), List.of(labels), 0);
  }
}

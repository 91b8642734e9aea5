package dev.tidemark.model.mark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkTest {
  @ParameterizedTest
  @ValueSource(strings = {"Restate", "KeysChecked"})
  void aMarkThatNoLongerExistsIsStillRead(String kind) {
    String json =
        """
        {"mark":"%s","generation":7,"placement":{"table":{"schema":"s","table":"t"},"topic":"x","shared":true,"shards":[1]}}
        """
            .formatted(kind);
    Slice stored = Slice.of(Envelope.seal(2, Slice.utf8(json)));
    assertThat(Mark.decode(stored)).isInstanceOf(Mark.Obsolete.class);
  }
}

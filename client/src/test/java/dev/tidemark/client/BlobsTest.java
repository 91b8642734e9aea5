package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class BlobsTest {
  private static final TopicPartition BLOBS = new TopicPartition("p._blobs", 0);
  private static final String ABC =
      "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
  private static final String REFERENCE = "\0blob:" + ABC + ":3";

  private final FakeTopics topics = new FakeTopics(1, new Random(1));
  private final Blobs blobs = new Blobs("p", topics.connect());

  @Test
  void aBlobIsPutTogetherFromRepeatedPiecesAmongOthers() throws IOException {
    topics.append(BLOBS, ABC + ":1", "c");
    topics.append(BLOBS, ABC + ":0", "ab");
    topics.append(BLOBS, "other:0", "x");
    topics.append(BLOBS, ABC + ":0", "ab");
    topics.append(BLOBS, ABC + ":1", "c");

    assertThat(Blobs.isReference(REFERENCE)).isTrue();
    assertThat(Blobs.isReference(REFERENCE.substring(1))).isFalse();
    assertThat(text()).isEqualTo("abc");
    topics.trim(BLOBS, 2);
    assertThat(text()).isEqualTo("abc");
  }

  @Test
  void aMissingOrWrongPieceIsAnError() {
    topics.append(BLOBS, ABC + ":0", "ab");
    assertThatThrownBy(this::text).hasMessageContaining("lacks the piece " + ABC + ":1");

    topics.append(BLOBS, ABC + ":1", "d");
    assertThatThrownBy(this::text).hasMessageContaining("damaged");
  }

  @Test
  void aBlobIsFoundInATopicThatWasMadeAgain() throws IOException {
    topics.append(BLOBS, "other:0", "x");
    topics.append(BLOBS, ABC + ":0", "abc");
    text();
    topics.recreate(BLOBS);
    topics.append(BLOBS, ABC + ":0", "abc");

    assertThat(text()).isEqualTo("abc");
  }

  private String text() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    blobs.copy(REFERENCE, out);
    return out.toString(UTF_8);
  }
}

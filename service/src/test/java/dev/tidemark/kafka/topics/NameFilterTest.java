package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class NameFilterTest {
  @Test
  void holdsTensOfThousandsOfNamesAndSeldomErrs() {
    NameFilter filter = new NameFilter(new byte[0]);
    IntStream.range(0, 36_500).forEach(day -> filter.add(name(day)));
    NameFilter read = new NameFilter(filter.save());

    assertThat(IntStream.range(0, 36_500).allMatch(day -> read.mayHold(name(day)))).isTrue();
    assertThat(IntStream.range(36_500, 536_500).filter(day -> read.mayHold(name(day))).count())
        .isLessThan(25);
  }

  @Test
  void aSavedFilterStillHoldsItsName() throws IOException {
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/formats/catalog-3-snapshot.bin"));
    NameFilter filter =
        new NameFilter(
            Envelope.openCompressedJson("it", 3, Slice.of(saved), JsonNode.class)
                .at("/snapshot/archived")
                .binaryValue());

    assertThat(filter.mayHold(name(1))).isTrue();
    assertThat(filter.mayHold(name(2))).isFalse();
  }

  private static String name(int day) {
    return new TableName("public", "scans_" + day).toString();
  }
}

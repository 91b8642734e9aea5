package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants counts between a row's old one and the source's. Eight chunks hold about 200 records. */
class PartsTest {
  @TempDir Path directory;

  @Test
  void aDebeziumRowOfOverEightChunksMayComeInPartsOfAHundredRecords() {
    assertThat(findings("debezium", 0, 400, 100, 300, 400)).isEmpty();
    assertThat(findings("debezium", 100, 500, 200, 500)).isEmpty();
    assertThat(findings("debezium", 500, 100, 400, 100)).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a part has too few records, debezium, 0, 400, 99",
    "a row of under eight chunks comes in parts, debezium, 0, 150, 100",
    "a format with counts has parts, json, 0, 400, 100",
    "a first copy passes the source's count, debezium, 0, 400, 401",
    "a repair of under eight chunks comes in parts, debezium, 400, 550, 500",
    "a repair adds too many, debezium, 100, 500, 501",
    "a repair deletes too many, debezium, 500, 100, 99",
    "a repair moves away from the source's count, debezium, 500, 100, 600"
  })
  void catches(String fault, String format, int old, int inSource, int count) {
    assertThat(findings(format, old, inSource, count, inSource))
        .as(fault)
        .anyMatch(found -> found.contains("wrong count at pos 100"));
  }

  @Test
  void aLaterPartMayNeitherPassTheSourcesCountNorHaveTooFewRecords() {
    assertThat(findings("debezium", 0, 400, 300, 401, 400))
        .anyMatch(found -> found.contains("wrong count at pos 110"));
    assertThat(findings("debezium", 0, 400, 100, 199, 400))
        .anyMatch(found -> found.contains("wrong count at pos 110"));
  }

  @Test
  void aRowThatCameInPartsMustBeWholeOnceItIsExact() {
    assertThat(findings("debezium", 0, 400, 100, 399))
        .anyMatch(found -> found.contains("exact at pos 110, but 1 rows differ"));
  }

  /**
   * The output has each of these {@code counts} in turn, at positions 100, 110 and so on. That is a
   * first copy if there were no {@code old} copies, and otherwise a repair after a gap.
   */
  private List<String> findings(String format, int old, int inSource, int... counts) {
    StringBuilder story = new StringBuilder(format.equals("debezium") ? "debezium\n" : "");
    story.append("source 0 - a\n".repeat(old == 0 ? inSource : old));
    story.append("report 10 copying 10 0 0\n");
    int seq = 0;
    if (old > 0) {
      while (seq++ < old - 1) {
        story.append("record %d 20 read 1 - a\n".formatted(seq));
      }
      story.append("record %d 20 read 1 - a last exact\n".formatted(seq));
      story.append("report 55 live 10 %1$d %1$d\n".formatted(old));
      String change = inSource > old ? "source 60 - a\n" : "source 60 a -\n";
      story.append(change.repeat(Math.abs(inSource - old)));
      story.append("report 70 repairing 70 %1$d %1$d 55 65\n".formatted(old));
    }
    int held = old;
    for (int step = 0; step < counts.length; step++) {
      while (held != counts[step]) {
        String change = held < counts[step] ? "read 1 - a" : "delete 1 a - repair";
        held += Integer.signum(counts[step] - held);
        String flags =
            held != counts[step] ? "" : step == counts.length - 1 ? "last exact" : "last";
        story.append("record %d %d %s %s\n".formatted(++seq, 100 + 10 * step, change, flags));
      }
    }
    String end = old > 0 ? "report 200 live 70 %d %d 55 65\n" : "report 200 live 10 %d %d\n";
    return Story.findings(new FullEvidence(directory), story + end.formatted(seq, held));
  }
}

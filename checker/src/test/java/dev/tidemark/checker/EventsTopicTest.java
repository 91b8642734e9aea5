package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants faults in the events topic of a table that is changed during its copy. */
class EventsTopicTest {
  private static final String SOUND =
      """
      source 0 - a
      report 5 copying 5 0 0
      source 10 a b
      source 10 - c
      event 1 10 update 1 a b
      event 2 10 insert 1 - c last
      source 20 c -
      event 3 20 delete 1 c - last
      report 20 copying 5 0 0
      record 1 30 read 1 - b last exact
      report 30 live 5 1 1
      source 40 - -
      record 2 40 truncate 1 - - last exact
      event 4 40 truncate 1 - - last
      report 40 live 40 2 0 first_seq=3
      """;

  @TempDir Path spools;

  @Test
  void aWholeTopicHasNoFinding() {
    assertThat(findings(SOUND)).isEmpty();
  }

  @Test
  void aGapRecordExcusesTheChangesThatItCovers() {
    assertThat(findings(SOUND.replace("event 3 20 delete 1 c - last", "gap 3 20 10 20"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          event 3 20 delete 1 c - last   | gap 3 20 0 19                        | neither an event nor a gap record
          event 4 40 truncate 1 - - last | gap 4 40 0 1                         | neither an event nor a gap record
          event 1 10 update 1 a b        | event 1 10 delete 1 a -              | halved
          event 1 10 update 1 a b        | event 1 10 update 1 a b txid=9       | altered
          event 4 40 truncate 1 - - last | event 5 40 truncate 1 - - last       | seq 5 came where 4 was due
          event 2 10 insert 1 - c last   | event 2 10 insert 1 - c              | last is wrong
          event 3 20 delete 1 c - last   | event 3 20 delete 1 c - last exact   | not a plain change
          event 3 20 delete 1 c - last   | event 3 20 delete 1 c - last repair  | not a plain change
          event 3 20 delete 1 c - last   | early 3 20 delete 1 c -              | of a table with an events topic
          """)
  void aPlantedFaultIsFound(String sound, String planted, String finding) {
    assertThat(findings(SOUND.replace(sound, planted))).anyMatch(one -> one.contains(finding));
  }

  @Test
  void eventsOutOfTheSourcesOrderAreFound() {
    String swapped =
        SOUND
            .replace("event 1 10 update 1 a b", "event 1 10 insert 1 - c")
            .replace("event 2 10 insert 1 - c", "event 2 10 update 1 a b");
    assertThat(findings(swapped)).anyMatch(one -> one.contains("out of order"));
  }

  private List<String> findings(String story) {
    return Story.findings(new FullEvidence(spools), story);
  }
}

package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults that show only against the causes that a test has declared. */
class UndeclaredCausesTest {
  private static final String RIGHT =
      "disturb 55\nexcuse LOST_LOG 55 65\n" + PlantedFaultsTest.RIGHT;
  private static final String LOST_TOPIC = "excuse LOST_TOPIC 90 200\n";

  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a needless gap | excuse LOST_LOG 55 65 | '' | a gap from 55 to 65 without
          a gap that begins too soon | LOST_LOG 55 65 | LOST_LOG 56 65 | a gap from 55 to 65 without
          a gap that ends too late | LOST_LOG 55 65 | LOST_LOG 55 64 | a gap from 55 to 65 without
          a gap from zero in a lane that was never blank | report 100 live 95 10 1 55 65 | excuse LOST_TOPIC 90 200;report 100 live 95 10 1 0 99 | a gap from 0 to 99 without
          a needless blank start | source 60 c - | blank;source 60 c - | starts blank without
          a needless gap before a move | report 100 live 95 10 1 55 65 | report 100 live 95 10 1 96 99;schema 1 placement=1 pos=110;report 110 pending 110 0 0 placement=1 | a gap from 96 to 99 without
          a needless gap after a move | report 100 live 95 10 1 55 65 | report 100 live 95 10 1 55 65;schema 1 placement=1 pos=110;report 120 pending 110 0 0 110 115 placement=1 | a gap from 110 to 115 without
          a needless repair | disturb 55 | disturb 95 | repairing at pos 70 without
          a needless failure | report 70 repairing | report 70 failed | failed at pos 70 without
          a needless truncate | source 95 - - | source 95 a -;source 95 a -;source 95 y -;source 95 z - | a truncate at seq 9 without
          a needless jump | record 9 95 | record 19 95 | a jump to seq 19 without
          pos falls after a lost topic | record 9 95 | excuse LOST_TOPIC 0 200;record 9 89 | pos falls at seq 9
          a row is stale before any cause | disturb 55 | disturb 65 | live at pos 60
          a row is taken from a table that only grew | source 15 a - | source 15 - a;record 0 15 delete 1 a - repair | seq 0 takes a row away
          a record is left uncommitted | report 100 | aborted 11 100 insert 1 - q;report 100 | seq 11 was sent, but never
          progress includes a later record | report 40 live | report 38 live | a record of the later pos 40
          a waiting table loses an event | copying 10 0 0 | copying 10 0 0 waiting=true;source 12 - q;source 13 q - | changes at pos 12 are in neither
          a copied row misses a change at once | source 25 - a | source 25 - a;source 27 a -;source 28 - a;report 29 copying 29 2 3 | missed a change at pos 27
          a schema drops a column for a while | source 0 - x | source 0 - x;schema 3 name=w;schema 4 | kind=text] of seq 3
          """)
  void catches(String fault, String right, String wrong, String finding) {
    assertThat(RIGHT).contains(right);
    assertThat(findings(RIGHT.replace(right, wrong.replace(';', '\n'))))
        .as(fault)
        .anyMatch(found -> found.contains(finding));
  }

  @Test
  void acceptsWhatHasACause() {
    assertThat(findings(RIGHT)).isEmpty();
    assertThat(findings(PlantedFaultsTest.TWO_LANES)).isEmpty();
    String jump =
        RIGHT
            .replace("record 9 95", "aborted 9 92 insert 1 - q\nrecord 99 95")
            .replace("record 10 95", "record 100 95")
            .replace("live 95 10", "live 95 100");
    assertThat(findings(LOST_TOPIC + jump)).isEmpty();
  }

  @Test
  void aNewShardMayReportAgainBeforeItsFirstCommit() {
    assertThat(findings("unbegun\nunbegun\n" + RIGHT)).isEmpty();
    assertThat(findings(RIGHT.replace("source 60 c -", "unbegun\nsource 60 c -")))
        .anyMatch(found -> found.contains("starts blank without"));
  }

  @Test
  void aBlankLanesGapExcusesNoEventThatItHadVouchedFor() {
    String story =
        RIGHT
            .replace("LOST_LOG 55 65", "LOST_TOPIC 55 200")
            .replace(" 55 65", " 0 65")
            .replace("source 60 c -", "blank\nsource 60 c -");

    assertThat(findings(story)).isEmpty();
    assertThat(findings(story.replace("early 3 35 insert 1 - y", "")))
        .anyMatch(found -> found.contains("changes at pos 35 are in neither"));
  }

  @Test
  void hiddenDdlMustBeFoundInTime() {
    String hidden = RIGHT.replace("source 50 a c", "source 44 - -\nsource 50 a c");
    assertThat(findings("excuse HIDDEN_DDL 44 94\n" + hidden)).isEmpty();
    assertThat(findings("excuse HIDDEN_DDL 44 49\n" + hidden))
        .anyMatch(found -> found.contains("exact at pos 50"));
  }

  @Test
  void aRowStaysInItsLane() {
    String story =
        PlantedFaultsTest.TWO_LANES
            .replace("source 20 a c", "source 20 a b")
            .replace("1 - c", "1 - a");
    assertThat(findings(story)).anyMatch(found -> found.contains("is in two lanes"));
  }

  @Test
  void aRebuiltCatalogHidesNoEarlierFault() {
    String story =
        RIGHT
            .replace("early 3 35 insert 1 - y", "")
            .replace("95 10 1 55 65", "95 10 1 55 65 epoch=1");
    assertThat(findings(story))
        .anyMatch(found -> found.contains("changes at pos 35 are in neither"));
  }

  private List<String> findings(String story) {
    return Story.findings(new FullEvidence(directory), Causes.declared(), story);
  }
}

package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.evidence.Acknowledgements;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.rules.DigestEvidence;
import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlantedFaultsTest {
  /** A copy in two chunks, a failover, a gap with its repair, and a truncate. */
  static final String RIGHT =
      """
      source 0 - a
      source 0 - a
      source 0 - a
      source 0 - x
      report 10 copying 10 0 0
      source 15 a -
      early 1 15 delete 1 a -
      record 1 20 read 2 - a last
      report 20 copying 10 1 2
      source 25 - a
      record 2 25 insert 1 - a last
      source 30 x b
      early 2 30 update 1 x b
      record 3 30 insert 1 - b boundary last
      source 35 - y
      early 3 35 insert 1 - y
      record 4 40 read 1 - y last exact
      report 40 live 10 4 5
      source 50 a c
      source 50 b -
      aborted 5 50 update 1 a c
      record 5 50 update 1 a c
      record 6 50 delete 1 b - last exact
      report 55 live 10 6 4
      source 60 c -
      source 60 - z
      report 70 repairing 70 6 4 55 65
      record 7 80 delete 1 c - repair last
      report 80 repairing 70 7 3 55 65
      record 8 90 read 1 - z repair last exact
      report 90 live 70 8 4 55 65
      source 95 - -
      source 95 - d
      record 9 95 truncate 1 - -
      record 10 95 insert 1 - d last exact
      report 100 live 95 10 1 55 65
      """;

  static final String TWO_LANES =
      """
      source 0 - a
      source 0 - b
      record 1 10 read 1 - a last exact
      record 1 10 read 1 - b last exact @1
      report 10 live 5 1 1
      report 10 live 5 1 1 @1
      source 20 a c
      record 2 20 delete 1 a - last exact
      record 2 20 insert 1 - c last exact @1
      report 30 live 5 2 0
      report 30 live 5 2 2 @1
      """;

  @TempDir Path directory;

  @Test
  void acceptsRightRuns() {
    assertThat(Story.findings(new FullEvidence(directory), RIGHT)).isEmpty();
    assertThat(Story.findings(new FullEvidence(directory), TWO_LANES)).isEmpty();
    assertThat(Story.findings(new DigestEvidence(), RIGHT)).isEmpty();
    assertThat(Story.findings(new DigestEvidence(), TWO_LANES)).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a delete in the window is ignored | record 1 20 read 2 | record 1 20 read 3 | wrong count at pos 20
          a delete in the window counts twice | record 1 20 read 2 | record 1 20 read 1 | wrong count at pos 20
          a copied row misses a change | source 25 - a | source 22 a -;source 23 - a;source 25 - a | missed a change at pos 22
          a live table misses two changes that cancel | source 50 a c | source 45 - q;source 46 q -;source 50 a c | live at pos 45
          a row is never copied | source 0 - x | source 0 - x;source 0 - q | exact at pos 40
          exact is claimed too soon | read 2 - a last | read 2 - a last exact | exact at pos 20
          exact is withheld | delete 1 b - last exact | delete 1 b - last | not marked exact
          a count dips below zero | record 2 25 insert 1 - a | record 2 25 update 1 q a | count negative
          a seq is skipped | record 2 25 | record 3 25 | seq 3 came where 2 was due
          a committed record is repeated | aborted 5 | record 5 | seq 5 came where 6 was due
          pos falls | record 3 30 | record 3 24 | pos falls
          last comes too soon | record 5 50 update 1 a c | record 5 50 update 1 a c last | last is wrong on seq 5
          last is missing at the end | insert 1 - d last exact | insert 1 - d | not marked last
          a resend differs | aborted 5 50 update 1 a c | aborted 5 50 update 1 a q | resent with other bytes
          an aborted record runs ahead | aborted 5 50 | aborted 6 50 | had passed seq 5
          progress claims a seq too many | report 100 live 95 10 | report 100 live 95 11 | claims seq 11
          progress claims a pos too soon | report 40 live | report 50 live | had claimed pos 50
          a report is lost | report 55 live 10 6 4 | silent 57 | claimed pos 57 before seq 5 came at pos 50
          a report is lost after a skip | report 55 live 10 6 4 | skip;report 45 live 10 4 5;silent 57 | claimed pos 57 before seq 5
          the last report is lost | report 100 live 95 10 1 55 65 | silent 100 | claimed pos 100 before seq 9
          a partial report lies after a skip | report 55 live 10 6 4 | skip;partial 55 live 10 4 5 | claimed pos 55 before seq 5
          progress falls at a skip | report 55 live 10 6 4 | skip;silent 39 | progress falls
          progress miscounts rows | report 55 live 10 6 4 | report 55 live 10 6 5 | and 5 rows
          progress falls | report 80 | report 69 | progress falls
          an early event is lost | early 3 35 insert 1 - y | '' | in neither
          an early seq jumps | early 3 35 | early 9 35 | early: seq 9 came where 3
          an event is told twice | insert 1 - b boundary | insert 1 - b | invented, altered or repeated
          a gap is not announced | ' 55 65' | '' | changes at pos 60 are in neither
          a repair poses as business | c - repair | c - | invented, altered or repeated
          a repair leaves a row behind | source 60 c - | source 60 c -;source 60 y - | exact at pos 90
          a truncate is dropped | 95 truncate 1 - - | 95 read 1 - q | exact at pos 95
          a header lies | insert 1 - a last | insert 1 - a last mislabelled | headers of seq 2
          a header is missing | insert 1 - a last | insert 1 - a last headless | lacks the header pos
          a keyless row has a key | insert 1 - a last | insert 1 - a last keyed | Kafka key of seq 2
          a record strays | insert 1 - a last | insert 1 - a last astray | another partition
          an op lies | record 2 25 insert | record 2 25 delete | op does not fit
          a compacted topic says exact | source 0 - x | source 0 - x;compacted | exact in a compacted topic
          an event is in both topics | record 2 25 insert 1 - a last | record 2 25 insert 1 - a last;early 2 25 insert 1 - a | at pos 25 are invented
          a rolled-back change comes out | source 95 - d | '' | at pos 95 are invented
          an event has another txid | insert 1 - a last | insert 1 - a last txid=9 | at pos 25 are invented
          a gap is announced late | repairing 70 6 4 55 65 | repairing 70 6 4 | passed pos 60, which lacks events
          a silent report passes a gap | report 70 | silent 62;report 70 | passed pos 60, which lacks events
          a repair takes a right row away for a while | record 7 80 delete 1 c | record 7 80 delete 1 y | wrong count at pos 80
          an early event is repeated | early 3 35 insert 1 - y | early 3 35 insert 1 - y;early 3 35 insert 1 - y | early: seq 3 came where 4
          an early event says last | early 3 35 insert 1 - y | early 3 35 insert 1 - y last | not a plain change
          an early event is a read | early 3 35 insert | early 3 35 read | not a plain change
          a resend has other headers | aborted 5 50 update 1 a c | aborted 5 50 update 1 a c part=0 | resent with other bytes
          a record is abandoned | early 1 15 | aborted 0 15 read 1 - q;early 1 15 | seq 0 was sent, but never committed
          a part follows nothing | insert 1 - a last | insert 1 - a last part=1 | part 1 of seq 2 follows
          progress has a wrong digest | live 10 6 4 | live 10 6 4 digest=1 | a digest that is not
          progress claims an early event too many | live 10 6 4 | live 10 6 4 early_seq=4 | early_seq 4, but early has 3
          progress leaves an early event out | live 10 4 5 | live 10 4 5 early_seq=2 | claimed pos 40 before early seq 3
          first_seq is too high | live 10 6 4 | live 10 6 4 first_seq=6 | first_seq 6, but rows come before
          a column is not announced | source 0 - x | source 0 - x;schema 1 name=w;schema 3 | Value[column=v, kind=text] of seq 1
          a schema has another format | source 0 - x | source 0 - x;schema 9 format=arrow | format=json] of seq 10
          a table is in another topic than asked for | source 0 - x | source 0 - x;schema 11 topic=other | it is json in other
          the last schema has other columns | source 0 - x | source 0 - x;schema 11 name=w | last schema has the columns [w]
          the last schema has another key | source 0 - x | source 0 - x;schema 11 key='v' | and the key [v]
          the last schema has another kind | source 0 - x | source 0 - x;schema 11 kind=integer | the text v as integer
          text comes as a number | ' - d' | ' - 7' | Value[column=v, kind=integer] of seq 10
          text comes early as a number | ' - y' | ' - 7' | early: seq 3 has the wrong
          """)
  void catches(String fault, String right, String wrong, String finding) {
    assertThat(RIGHT).contains(right);
    String story = RIGHT.replace(right, wrong.replace(';', '\n'));
    assertThat(Story.findings(new FullEvidence(directory), story))
        .as(fault)
        .anyMatch(found -> found.contains(finding));
  }

  @Test
  void onlyACopyByPageMayHaveSomeCopiesOfARowAndItMayHaveNoneTooManyOrEndWithTooFew() {
    String story =
        """
        source 0 - a
        source 0 - a
        source 0 - a
        report 10 copying 10 0 0 by_page=true
        record 1 20 read 2 - a last
        report 20 copying 10 1 2 by_page=true
        record 2 40 read 1 - a last exact
        report 40 live 10 2 3
        """;
    assertThat(Story.findings(new FullEvidence(directory), story)).isEmpty();
    assertThat(Story.findings(new FullEvidence(directory), story.replace(" by_page=true", "")))
        .anyMatch(found -> found.contains("wrong count at pos 20"));
    assertThat(Story.findings(new FullEvidence(directory), story.replace("read 2", "read 4")))
        .anyMatch(found -> found.contains("too many of a row at pos 20"));
    assertThat(Story.findings(new FullEvidence(directory), story.replace("read 2", "read 1")))
        .anyMatch(found -> found.contains("exact at pos 40, but 1 rows differ"));
  }

  @Test
  void aReportThatWasDeletedUnreadIsNotLost() {
    String story = RIGHT.replace("report 55 live 10 6 4", "skip\nsilent 52\nreport 55 live 10 6 4");
    assertThat(Story.findings(new FullEvidence(directory), story)).isEmpty();
    assertThat(Story.findings(new FullEvidence(directory), story.replace("skip", "")))
        .containsExactly("public.t: progress had claimed pos 52 before seq 5 came at pos 50");
  }

  @Test
  void aJumpOfTheTableExcusesNoOtherJumpOfEarly() {
    String story =
        RIGHT
            .replace("record 9 95", "record 99 95")
            .replace("record 10 95", "record 100 95")
            .replace("live 95 10", "live 95 100")
            .replace("early 3 35", "early 9 35");
    assertThat(Story.findings(new FullEvidence(directory), story))
        .singleElement()
        .asString()
        .contains("early: seq 9 came where 3");
  }

  @Test
  void catchesHalfAnUpdateLostBetweenLanes() {
    String story = TWO_LANES.replace("record 2 20 insert 1 - c last exact @1", "");
    assertThat(Story.findings(new FullEvidence(directory), story))
        .anyMatch(found -> found.contains("1 of the 2 changes at pos 20"));
  }

  @ParameterizedTest
  @CsvSource({
    "3, do not give the source's order",
    "4, no number of its own",
    "0, the number falls"
  })
  void catchesAnInsertThatDoesNotFollowItsDelete(int number, String finding) {
    String story = TWO_LANES.replace("- c last exact", "- c last exact number=" + number);
    assertThat(Story.findings(new FullEvidence(directory), story))
        .anyMatch(found -> found.contains(finding));
  }

  @Test
  void holdsEachLaneToItsOwnClaim() {
    String slowLane =
        TWO_LANES
            .replace("record 1 10 read 1 - b last exact @1", "record 1 12 read 1 - b last exact @1")
            .replace("report 10 live 5 1 1 @1", "report 12 live 5 1 1 @1");
    assertThat(Story.findings(new FullEvidence(directory), slowLane)).isEmpty();
    String wrong = slowLane.replace("source 0 - a", "source 0 - a\nsource 0 - a");
    assertThat(Story.findings(new FullEvidence(directory), wrong))
        .anyMatch(found -> found.contains("exact at pos 10"));
    String neverCopied = "source 0 - q\n" + slowLane;
    assertThat(Story.findings(new FullEvidence(directory), neverCopied))
        .anyMatch(found -> found.contains("exact at pos 12"));
  }

  @Test
  void acceptsAGapThatIsStillOpenWhenItIsPassed() {
    String story = RIGHT.replace("report 70", "report 62 repairing 56 6 4 events_to=55\nreport 70");
    assertThat(Story.findings(new FullEvidence(directory), story)).isEmpty();
  }

  @Test
  void theDigestCatchesAWrongRowAndAHole() {
    assertThat(Story.findings(new DigestEvidence(), RIGHT.replace("1 - d", "1 - q")))
        .singleElement()
        .asString()
        .contains("digests differ");
    assertThat(Story.findings(new DigestEvidence(), RIGHT.replace("record 2 25", "record 3 25")))
        .singleElement()
        .asString()
        .contains("seq 3 came where 2");
  }

  @Test
  void catchesAnAcknowledgedWriteThatIsNotInTheLog() {
    Acknowledgements acknowledgements = new Acknowledgements();
    acknowledgements.logged(7);
    acknowledgements.acknowledged(7);
    acknowledgements.acknowledged(8);
    Findings findings = new Findings();
    acknowledgements.check(acknowledgements.due(), findings);
    assertThat(findings.list()).singleElement().asString().contains("1 acknowledged", "such as 8");
  }

  @Test
  void judgesMoreThanItsBuffersHold() {
    StringBuilder story = new StringBuilder();
    int rows = 30_000;
    for (int row = 1; row <= rows; row++) {
      story.append("source 0 - r").append(row).append('\n');
      story.append(
          "record %d 10 read 1 - r%1$d%s\n".formatted(row, row < rows ? "" : " last exact"));
    }
    story.append("report 10 live 5 %d %1$d\n".formatted(rows));
    assertThat(Story.findings(new FullEvidence(directory), story.toString())).isEmpty();
    assertThat(
            Story.findings(
                new FullEvidence(directory), story.toString().replace("0 - r20000\n", "0 - q\n")))
        .singleElement()
        .asString()
        .contains("2 rows differ");
  }
}

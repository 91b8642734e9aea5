package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults in the output of a table that is dropped or moves, in a history that has its DDL. */
class DeparturesTest {
  private static final String LIFE =
      """
      witness 1
      report 5 live 1 0 0
      source 10 - a
      record 1 10 insert 1 - a last exact
      report 15 live 1 1 1
      """;
  private static final String DROP = "source 20 - -\ndropped\n";
  private static final String DETACH =
      """
      source 20 - -
      rewritten 20 a
      schema 1 placement=1 pos=20
      partial 20 pending 1 0 0 placement=1
      """;
  private static final String KEEP = "excuse KEPT 20 20\n";
  private static final String EMPTIED =
      "record 2 25 truncate 0 - - last\nreport 30 retired 2 2 0\n";
  private static final String NOT_EMPTIED = "report 30 retired 2 1 1\n";

  @TempDir Path folder;

  @Test
  void aDroppedTableLeavesNoRow() {
    assertThat(findings(LIFE + DROP + EMPTIED)).isEmpty();
    assertCaught(LIFE + DROP + NOT_EMPTIED, "rows of it stay there");
  }

  @Test
  void aKeptOneLeavesAll() {
    assertThat(findings(LIFE + KEEP + DROP + NOT_EMPTIED)).isEmpty();
    assertCaught(LIFE + KEEP + DROP + EMPTIED, "not those that were to be kept");
  }

  @Test
  void aDetachedPartitionLeavesNoRowInItsRootsTopic() {
    assertThat(findings(LIFE + DETACH + EMPTIED)).isEmpty();
    assertCaught(LIFE + DETACH + NOT_EMPTIED, "rows of it stay there");
  }

  @Test
  void aKeptPartitionLeavesAll() {
    assertThat(findings(LIFE + KEEP + DETACH + NOT_EMPTIED)).isEmpty();
    assertCaught(LIFE + KEEP + DETACH + EMPTIED, "not those that were to be kept");
  }

  @Test
  void aChangeJustBeforeTheDropOwesAnEvent() {
    assertCaught(LIFE + "source 18 - b\n" + DROP + EMPTIED, "changes at pos 18 are in neither");
  }

  @Test
  void soDoesOneInATableThatNoReportNames() {
    assertCaught("witness 1\nsource 10 - a\n" + DROP, "no report has named it");
  }

  @Test
  void aTableThatIsSwappedOutMayNotGoOnWithItsOldRows() {
    assertCaught(
        LIFE + "source 20 - -\nrewritten 20 b\nreport 30 live 1 1 1", "live at pos 20, but");
  }

  private void assertCaught(String story, String finding) {
    assertThat(findings(story)).singleElement().asString().contains(finding);
  }

  private List<String> findings(String story) {
    return Story.findings(new FullEvidence(folder), story);
  }
}

package dev.tidemark.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.rules.DigestEvidence;
import dev.tidemark.checker.rules.FullEvidence;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults in the output of a table whose two rows become equal by a change of columns. */
class AlterationsTest {
  private static final String STORY =
      """
      witness 1
      report 5 live 1 0 0
      source 10 - a
      record 1 10 insert 1 - a last exact
      source 11 - b
      record 2 11 insert 1 - b last exact
      source 20 - -
      rewritten 20 c
      rewritten 20 c
      alter 3 20 c
      report 25 live 20 3 2
      source 30 c -
      record 4 30 delete 1 c - last exact
      report 35 live 20 4 1
      """;

  @TempDir Path folder;

  @Test
  void alteredRowsAddUpAndCanBeDeletedInTheirNewShape() {
    assertThat(findings(STORY)).isEmpty();
  }

  @Test
  void aWrongValueIsCaught() {
    assertThat(findings(STORY.replace("alter 3 20 c", "alter 3 20 d")))
        .anyMatch(text -> text.contains("exact at pos 20, but 2 rows differ"));
  }

  @Test
  void aRecordThatDiffersFromItsSchemaIsCaught() {
    assertThat(findings(STORY.replace("alter 3 20 c", "alter 3 20 d told=c")))
        .anyMatch(text -> text.contains("does not alter the rows as its schema says"));
  }

  @Test
  void aSumSaysThatItCannotFollow() {
    assertThat(Story.findings(new DigestEvidence(), STORY))
        .anyMatch(text -> text.contains("which a sum cannot follow"));
  }

  private List<String> findings(String story) {
    return Story.findings(new FullEvidence(folder), story);
  }
}

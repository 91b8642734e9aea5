package dev.tidemark.client;

import static dev.tidemark.client.Script.wanted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.client.Script.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A moved table's copy is held back until it is whole, as it replaces kept rows. */
class ReplacingCopyTest {
  private final Script script = new Script();

  @Test
  @KnownIssue("a copy that replaces kept rows is delivered after later cuts")
  void noneOfItsRowsFollowsACutThatLiesBeyondIt() {
    script.shared = true;
    Table attached = script.table("s.t");
    attached.members = "'format':'json','rows':1,";
    attached.insert(1);
    script.open(wanted());
    catchUp();
    Table detached = attached.move();
    catchUp();
    attached.forget();
    detached.state = "copying";
    detached.members = attached.members;
    detached.truncate(0);
    detached.insert(2);
    catchUp();
    List<Cut> before = List.copyOf(script.cuts);

    detached.state = "live";
    catchUp();

    assertThat(before).allMatch(cut -> cut.pos() < script.changes.getLast().pos());
  }

  private void catchUp() {
    script.report();
    script.drain();
  }
}

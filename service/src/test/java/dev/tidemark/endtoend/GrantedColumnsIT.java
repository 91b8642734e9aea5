package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.Secrets.filesThatHold;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Sources;
import dev.tidemark.testing.TestPostgres;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No event lacks a column unless a gap says so, and none has one that the role may not read. */
class GrantedColumnsIT {
  @AutoClose private final Secrets secrets = new Secrets(1);

  @BeforeEach
  void captureByGrantsOnColumns() {
    secrets.sql(
        "CREATE TABLE t AS SELECT 'visible' AS holder, '' AS memo",
        "CREATE ROLE capture LOGIN REPLICATION; GRANT SELECT (holder, memo) ON t TO capture");
    ((TestPostgres) secrets.rig.source()).logInAs("capture");
    secrets.sql(Sources.open(secrets.rig.config()).admin().setUpScript());
    secrets.rig.startNodes();
    secrets.awaitLive();
  }

  @Test
  void aColumnThatIsAddedAndGrantedTogetherCostsNothing() {
    long generation = secrets.lanes("t").getFirst().generation();

    secrets.sql(
        "ALTER TABLE t ADD note text; GRANT SELECT (note) ON t TO capture;"
            + " INSERT INTO t VALUES ('visible', '', 'fleeting'); DELETE FROM t WHERE note > ''");
    secrets.awaitLive();

    assertThat(filesThatHold(secrets.rig, "fleeting")).anyMatch(file -> file.contains("public.t"));
    assertThat(secrets.lanes("t").getFirst().generation()).isEqualTo(generation);
  }

  @Test
  void aColumnThatIsGrantedLaterHasAGap() {
    secrets.sql(
        "ALTER TABLE t ADD note text",
        "INSERT INTO t VALUES ('visible', '', 'withheld'); DELETE FROM t WHERE note > ''",
        "GRANT SELECT (note) ON t TO capture");
    secrets.awaitLive();

    assertThat(secrets.lanes("t").getFirst().gap()).isNotNull();
    secrets.assertNoLeak();
  }

  @Test
  void aRevokedColumnReachesNoTopicUntilItIsGrantedAgain() {
    String write = "UPDATE t SET memo = 'withheld'; UPDATE t SET memo = ''";
    secrets.sql("REVOKE SELECT (memo) ON t FROM capture", write);
    secrets.assertNoLeak();
    secrets.await("t", lane -> String.valueOf(lane.error()).contains("may not read memo"));
    secrets.rig.killNodes();
    secrets.sql(write);
    secrets.rig.startNodes();
    secrets.assertNoLeak();

    secrets.sql("UPDATE t SET memo = 'later'", "GRANT SELECT (memo) ON t TO capture");
    secrets.awaitLive();

    assertThat(secrets.lanes("t").getFirst().gap()).isNotNull();
    secrets.rig.run("verify").succeeded();
    secrets.assertNoLeak();
  }
}

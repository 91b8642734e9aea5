package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.Secrets.filesThatHold;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A failover or a restore can put an excluded table back into the publication. */
class UndoneReleaseIT {
  private static final String PUBLICATION =
      "SELECT quote_ident(pubname) FROM pg_publication_tables WHERE tablename = 'vault' ORDER BY pubname DESC";

  @AutoClose private final Secrets secrets = new Secrets(1);

  @Test
  void anExcludedTableThatIsBackInThePublicationIsTakenOutAgain() {
    secrets.createCards("cards");
    secrets.createCards("vault");
    secrets.rig.startNodes();
    secrets.awaitLive();
    String publication = secrets.server().query(PUBLICATION);
    secrets.rig.set("source.exclude", List.of("public.vault"));
    secrets.rig.restartNodesInTurn();
    secrets.await("vault", lane -> lane.state() == TableState.RETIRED);
    secrets.rig.killNodes();

    secrets.sql("ALTER PUBLICATION " + publication + " ADD TABLE vault");
    secrets.rig.startNodes();

    secrets.rig.watch().await("it is released", () -> secrets.server().query(PUBLICATION) == null);
    secrets.sql("INSERT INTO vault VALUES ('unwanted', 'unwanted')");
    secrets.awaitLive();
    assertThat(filesThatHold(secrets.rig, "unwanted")).isEmpty();
  }
}

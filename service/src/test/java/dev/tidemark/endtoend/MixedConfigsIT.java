package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MixedConfigsIT {
  @Test
  void aRelayWithTheOldConfigWithholdsWhatTheNewOneExcludes() {
    try (Secrets secrets = new Secrets(3)) {
      Rig rig = secrets.rig;
      secrets.createCards("cards");
      secrets.sql("CREATE TABLE orders (id int); ALTER TABLE orders REPLICA IDENTITY FULL");
      rig.set("source.include", List.of("public.orders"));
      rig.startNodes();
      secrets.awaitLive();
      // A coordinator that leaves hands over to a node which is not the relay.
      while (rig.watch().nodeWith("relay") == rig.watch().nodeWith("coordinator")) {
        restart(rig, rig.watch().nodeWith("coordinator"));
      }
      TestNode relay = rig.watch().nodeWith("relay");

      rig.set("source.include", List.of("public.orders", "public.cards"));
      secrets.exclude(Map.of("cards", List.of("pan")));
      TestNode coordinator = rig.watch().nodeWith("coordinator");
      for (TestNode node : rig.nodes()) {
        if (node != relay && node != coordinator) {
          restart(rig, node);
        }
      }
      restart(rig, coordinator);
      secrets.await("cards", lane -> lane.state() == TableState.LIVE);
      secrets.sql(
          "ALTER TABLE cards SET (fillfactor = 90)",
          "INSERT INTO cards VALUES ('visible', 'withheld')");

      secrets.assertNoLeak();
      assertThat(rig.watch().nodeWith("relay")).isSameAs(relay);
      rig.run("verify", "public.cards").succeeded();
    }
  }

  private static void restart(Rig rig, TestNode node) {
    node.stop();
    rig.startNodes();
  }
}

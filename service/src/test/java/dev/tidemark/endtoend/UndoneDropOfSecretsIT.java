package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.Pipeline;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UndoneDropOfSecretsIT {
  @Test
  void aRestoredTableWaitsThoughItsSectionWentWithItsDrop() {
    try (Secrets secrets = new Secrets(1)) {
      secrets.createCards("cards");
      secrets.exclude(Map.of("cards", List.of("pan")));
      secrets.rig.startNodes();
      secrets.awaitLive();
      secrets.sql("DROP TABLE cards");
      try (Pipeline pipeline = Pipeline.open(secrets.rig.config())) {
        secrets
            .rig
            .watch()
            .await(
                "its gate is cleared",
                () ->
                    pipeline.catalog().gates().stream()
                        .allMatch(gate -> gate.relation() == 0 || gate.latest() == null));
      }

      secrets.exclude(Map.of());
      secrets.replaceSource();
      secrets.createCards("cards");
      secrets.rig.set("on_lost_history", "restart");
      secrets.rig.startNodes();
      secrets.await(
          "cards",
          lane -> lane.digest().rows() > 0 || String.valueOf(lane.error()).contains("allow"));

      assertThat(Secrets.filesThatHold(secrets.rig, "withheld")).isEmpty();
    }
  }
}

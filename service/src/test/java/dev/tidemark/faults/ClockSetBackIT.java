package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Tidewater;
import dev.tidemark.testing.FakeClock;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestSource;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** No node's clock goes forward, so nothing from outside ends a wait that goes by the wall. */
class ClockSetBackIT {
  @Test
  void theOnlyNodeGoesOnAndOutlivesABroker() {
    try (Rig rig =
        Rig.on(TestSource.Kind.STORE)
            .nodes(1)
            .brokers(3)
            .tables(Tidewater.tables(4, 100))
            .build()) {
      TestNode node = rig.nodes().getFirst();
      FakeClock.install(node);
      rig.startLoad(50);
      rig.startNodes();
      rig.watch().awaitCaughtUp();

      // A message that is on its way during a step would end the wait, so there are several.
      for (int hours = 1; hours <= 3; hours++) {
        FakeClock.set(node, "-" + hours + "h");
        Programs.sleep(Duration.ofSeconds(2));
      }
      rig.brokers().getLast().close();

      rig.watch().awaitCaughtUp();
      rig.watch().awaitJoined();
      assertThat(rig.assertExact().gaps()).isZero();
    }
  }
}

package dev.tidemark.cluster.coordinator.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.TableName;
import org.junit.jupiter.api.Test;

/** A failover or a restore can put an excluded table back into the source's log. */
class UndoneReleaseTest {
  private static final String EXCLUDE = "exclude = ['public.vault', 'public.never']";

  private final FakeWorld world = new FakeWorld();
  private long nowMillis;
  private long unlockedMillis;

  @Test
  void eachSessionReleasesARetiredTableOnce() {
    TableName vault = world.create("vault", 1);
    world.create("pay", 1);
    runSession("");
    world.create("never", 1);
    runSession(EXCLUDE);
    assertThat(world.released).containsOnly(vault);

    world.released.clear();
    runSession(EXCLUDE);
    assertThat(world.released).containsExactly(vault);

    world.released.clear();
    runSession("");
    assertThat(world.released).isEmpty();
  }

  @Test
  void aLockedTableIsReleasedOnceItIsFree() {
    TableName vault = world.create("vault", 1);
    runSession("");
    unlockedMillis = nowMillis + 4000;
    runSession(EXCLUDE);

    assertThat(world.released).containsExactly(vault);
  }

  private void runSession(String source) {
    Config config =
        Config.parse(
            "name = 'n'\nkafka.bootstrap = 'k:1'\n[source]\nurl = 'store://s:1'\n" + source);
    TableReconciler reconciler = new TableReconciler(world, config, 4, world, world, world);
    ReleaseRepeater repeater = new ReleaseRepeater(world, config, world, world);
    for (int second = 0; second < 10; second++) {
      world.locked = nowMillis < unlockedMillis;
      repeater.step(nowMillis);
      reconciler.step(nowMillis += 1000);
      world.merge();
    }
  }
}

package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class GatesTest {
  private static final ClusterState ALONE =
      new ClusterState(
          1,
          1,
          new Assignment("a", "a", List.of("a"), Map.of("a", 1), 0, Map.of()),
          List.of(),
          null,
          1,
          null,
          Map.of(),
          List.of(),
          null,
          true,
          null,
          null,
          null);

  @Test
  void theCoordinatorDropsItsConnectionsInAnOutageThatNoOtherNodeRelieves() {
    CompletableFuture<String> called = new CompletableFuture<>();
    Session session =
        fake(
            Session.class,
            (_, method, _) -> {
              called.complete(method.getName());
              return null;
            });
    Gates gates = new Gates(fake(Source.class, (_, _, _) -> session), "a");
    gates.obey(ALONE, true, Long.MAX_VALUE, Clock.nowMillis());
    gates.coordinator.connect("a");
    gates.health.refused();

    gates.obey(ALONE, true, Long.MAX_VALUE, Clock.nowMillis() + 10_000);

    assertThat(called).succeedsWithin(Duration.ofSeconds(20)).isEqualTo("close");
  }

  @Test
  void aRelayThatPutsOffItsConfirmationStillReachesTheSource() {
    LogTail waiting = fake(LogTail.class, (_, method, _) -> method.getName().equals("isHeard"));
    Source source = fake(Source.class, (_, _, _) -> null);
    SourceHealth health = new SourceHealth(source, "a");
    LogTail tail = Gated.tail(waiting, health.newGate(1_000).new Pass());
    long nowMillis = Clock.nowMillis();
    health.refused();

    assertThat(tail.keepCatalogReach(() -> 1)).isFalse();

    assertThat(health.reach(nowMillis)).hasToString("REACHED");
  }

  @Test
  void onlyACallThatHasBeenToTheSourceReachesIt() {
    assertThat(
            List.<Consumer<Session>>of(
                Session::list,
                Session::token,
                one -> one.mark(List.of()),
                one -> one.snapshot(null)))
        .allMatch(GatesTest::reaches);
    assertThat(reaches(Session::identity)).isFalse();
  }

  private static boolean reaches(Consumer<Session> call) {
    SourceHealth health = new SourceHealth(fake(Source.class, (_, _, _) -> null), "a");
    long nowMillis = Clock.nowMillis();
    call.accept(
        Gated.session(
            fake(Session.class, (_, method, _) -> method.getName().equals("mark") ? 1L : null),
            health.newGate(1_000).new Pass()));
    return health.reach(nowMillis).name().equals("REACHED");
  }

  private static <T> T fake(Class<T> type, InvocationHandler answer) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answer));
  }
}

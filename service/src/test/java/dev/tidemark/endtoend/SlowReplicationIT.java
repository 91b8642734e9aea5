package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import dev.tidemark.testing.TopicAccess;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Thousands of busy topics make each of Kafka's answers slow. Here a proxy does that. */
class SlowReplicationIT {
  @AutoClose private final Rig rig = Rig.on(Kind.POSTGRES).nodes(1).set("shards", 1).build();

  private final PostgresServer server = ((TestPostgres) rig.source()).server();
  private final AtomicLong answerMillis = new AtomicLong();

  @BeforeEach
  void follow() {
    server.execute("CREATE TABLE t (id int); ALTER TABLE t REPLICA IDENTITY FULL");
    rig.nodes()
        .getFirst()
        .toKafka()
        .watch(() -> (request, _, _) -> Thread.sleep(request ? 0 : answerMillis.get()));
    rig.startNodes();
    rig.run("status", "--wait-live=120").succeeded();
  }

  @Test
  @KnownIssue("a transaction waits for several of Kafka's answers, so lag can pass 5 s")
  void outputIsPromptThoughKafkaAnswersSlowly() {
    answerMillis.set(500);
    TopicAccess topics = new TopicAccess(rig);
    for (int rows = 1; rows <= 5; rows++) {
      int expected = rows;
      server.execute("INSERT INTO t VALUES (1)");
      long startNanos = System.nanoTime();
      Programs.await("the row has come", () -> topics.read("rig.public.t").size() == expected);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(5));
    }
  }
}

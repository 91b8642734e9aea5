package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.local.Broker;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.testing.MarkTrap;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestSource.Kind;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class BrokerLossInCopyIT {
  @Test
  void chunksThatADeadBrokerHeldAreMergedAndNoTableIsCopiedAgain() {
    Table table = new Table("big", RowShape.ORDER, Layout.KEYED, 800_000, 1);
    try (Rig rig =
        Rig.on(Kind.POSTGRES).brokers(5).nodes(2).tables(table).set("copy.chunk_mb", 1).build()) {
      Broker broker = rig.brokers().getLast();
      AtomicInteger copied = new AtomicInteger();
      new MarkTrap() {
        @Override
        public void beforeHigh(Mark.High high) {
          if (!high.staged().getFirst().copies().isEmpty() && copied.incrementAndGet() == 10) {
            broker.close();
          }
        }
      }.setIn(rig);
      rig.startLoad(500);
      rig.startNodes();
      rig.watch().await("chunks are staged without the broker", () -> copied.get() > 30);
      rig.watch().mergerOf(table).kill();

      assertThat(rig.assertExact().recopies()).isZero();
    }
  }
}

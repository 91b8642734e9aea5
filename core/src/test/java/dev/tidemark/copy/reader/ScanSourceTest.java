package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.copy.task.ScanState.Opened;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A keyed table's scan, with snapshots from a standby that is ahead of what its primary shows. */
class ScanSourceTest {
  private static final Token ON_PRIMARY = new Token(9, List.of(8L));
  private static final Token ON_STANDBY = new Token(9, List.of());

  private long server = 1;
  private long file = 1;

  @Test
  void aScanOnAStandbyHasThePrimarysToken() {
    assertThat(task().open(1, 0, false).token()).isEqualTo(ON_PRIMARY);
  }

  @Test
  void noTaskJoinsItAfterAFailover() {
    Opened opened = task().open(1, 0, false);
    assertThat(task().join(opened, List.of())).isTrue();
    server++;
    assertThat(task().join(opened, List.of())).isFalse();
  }

  @Test
  void noTaskJoinsItAfterARewrite() {
    Opened opened = task().open(1, 0, false);
    file++;

    assertThat(task().join(opened, List.of())).isFalse();
  }

  private ScanSource task() {
    Capture keyless = new FakeCopy(List.of()).capture();
    Shape shape = new Shape(keyless.name(), 1, 1, FakeTable.SHAPE.columns(), List.of(0), List.of());
    Capture keyed = new Capture(shape, keyless.placement(), keyless.settings(), List.of());
    Task task = new Task(1, keyed, 1, Task.Urgency.BULK, new Work.GiveUp(1), 0);
    return new ScanSource(
        new JobContext(
            null, null, null, fake(Session.class), new LocalTask(0, task), null, null, null));
  }

  private <T> T fake(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, _) ->
                switch (method.getName()) {
                  case "token" -> self instanceof Session ? ON_PRIMARY : ON_STANDBY;
                  case "snapshot" -> fake(Snapshot.class);
                  case "server" -> server;
                  case "file" -> file;
                  case "mark", "extent" -> 1L;
                  case "close" -> null;
                  default -> throw new AssertionError(method);
                }));
  }
}

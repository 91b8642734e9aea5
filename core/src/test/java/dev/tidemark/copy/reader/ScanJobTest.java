package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A keyed table's scan, with snapshots from a standby that is ahead of what its primary shows. */
class ScanJobTest {
  private static final Token ON_PRIMARY = new Token(9, List.of(8L));
  private static final Token ON_STANDBY = new Token(9, List.of());

  private final List<Mark> marks = new ArrayList<>();

  @Test
  void aKeyedScanOnAStandbyIsStoredWithThePrimarysToken() {
    try (ScanJob job = new ScanJob(context())) {
      assertThat(job.step(0)).isEqualTo(TaskRunner.Step.BUSY);
      assertThat(job.step(0)).isEqualTo(TaskRunner.Step.IDLE);
    }

    assertThat(marks.getLast())
        .isInstanceOfSatisfying(
            Mark.Stored.class, stored -> assertThat(stored.scan().token()).isEqualTo(ON_PRIMARY));
  }

  private JobContext context() {
    Capture keyless = new FakeCopy(List.of()).capture();
    Shape shape = new Shape(keyless.name(), 1, 1, FakeTable.SHAPE.columns(), List.of(0), List.of());
    Capture keyed = new Capture(shape, keyless.placement(), keyless.settings(), List.of());
    Work scan =
        new Work.Scan(new ScanLayout(1, false, 1), null, List.of(), List.of(), List.of(), true);
    LocalTask task = new LocalTask(0, new Task(1, keyed, 1, Task.Urgency.BULK, scan, 0));
    ReadingPorts ports = new ReadingPorts(null, null, null, null, null, null, new Random(1));
    return new JobContext(ports, null, null, fake(Session.class), task, null, null, null);
  }

  private <T> T fake(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) ->
                switch (method.getName()) {
                  case "token" -> self instanceof Session ? ON_PRIMARY : ON_STANDBY;
                  case "snapshot" -> fake(Snapshot.class);
                  case "mark" -> record((List<?>) arguments[0]);
                  case "file", "extent" -> 1L;
                  case "close" -> null;
                  default -> throw new AssertionError(method);
                }));
  }

  private long record(List<?> encoded) {
    encoded.forEach(bytes -> marks.add(Mark.decode(Slice.of((byte[]) bytes))));
    return marks.size();
  }
}

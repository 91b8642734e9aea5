package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import dev.tidemark.source.RowSink;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowCollectorTest {
  private static final int MIB = 1 << 20;

  @Test
  void aRowWithBlobsCountsAtItsRealSize(@TempDir Path spills) {
    Capture capture = Samples.capture(Samples.placement("p", "t", 0), Format.JSON);
    LocalTask task =
        new LocalTask(0, new Task(1, capture, 1, Task.Urgency.CHORE, new Work.Survey(1), 0));
    Limits limits = new Limits(MIB, MIB, MIB, spills);
    FakePace pace = FakePace.uncapped();
    JobContext context =
        new JobContext(
            null, new TaskQueue(null), limits, null, task, pace, Runnable::run, () -> false);
    try (RowMultiset rows = limits.newTally(capture);
        RowCollector collector = new RowCollector(context, rows)) {
      RowSink sink = RowSink.of(collector);
      sink.readAhead(MIB);
      assertThat(pace.spentBytes()).isEqualTo(MIB);
      sink.stored(MIB);
      assertThat(task.status().beats()).isEqualTo(2);
      sink.accept(Slice.of(new byte[] {2, '7'}));

      task.cancel();
      assertThatThrownBy(() -> sink.stored(1)).isInstanceOf(CancellationException.class);
    }
    assertThat(task.status().bytes()).isEqualTo(MIB);
  }
}

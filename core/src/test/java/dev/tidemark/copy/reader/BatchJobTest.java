package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One reader is given tables 0 to 4, which are all thought to be tiny. */
class BatchJobTest {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Slice ROW = Image.of(List.of("1", "x".repeat(1000)));

  private final List<List<Mark>> commits = new ArrayList<>();
  private final List<Integer> readAlone = new ArrayList<>();
  private IntUnaryOperator rows = _ -> 100;
  private IntConsumer beforeRead = _ -> {};
  private TaskQueue queue;

  @TempDir Path spills;

  @Test
  void allTablesShareTwoCommits() {
    run();

    assertThat(commits).hasSize(2);
    assertThat(offered()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void aTableThatIsCancelledAsItIsReadCostsTheOthersNothing() {
    beforeRead =
        table -> queue.accept(0, new Message.Release(table == 2 ? List.of(2L) : List.of()), 0);
    run();

    assertThat(offered()).containsExactly(0, 1, 3, 4);
    assertThat(commits.getLast()).filteredOn(Mark.GiveUp.class::isInstance).hasSize(1);
  }

  @Test
  void tablesThatTurnOutLargeAreReadAlone() {
    rows = table -> table % 3 == 0 ? 2000 : 100;
    run();

    assertThat(readAlone).containsExactly(0, 3);
    assertThat(offered()).containsExactly(1, 2, 4, 0, 3);
  }

  private void run() {
    Crew crew = new Crew(List.of(), spills);
    Crew.Node node = crew.nodes.get("a");
    queue = node.taskQueue;
    for (int table = 0; table < 5; table++) {
      TableName name = new TableName("public", Integer.toString(table));
      Capture capture =
          new Capture(
              new Shape(name, table, 1, FakeTable.SHAPE.columns(), List.of(), List.of()),
              new Placement(name, "topic", false, List.of(0)),
              crew.copy.capture().settings(),
              List.of());
      Work work = new Work.Read(List.of(Chunk.of(Range.ALL)), true, 50, null);
      queue.accept(
          0, new Message.Order(new Task(table, capture, 1, Task.Urgency.BATCH, work, 1)), 0);
    }
    ReadingPorts ports =
        new ReadingPorts(
            fake(Source.class), node, crew.copy, crew, crew.copy, crew.copy, new Random(1));
    Limits limits = new Limits(CHUNK_BYTES, 16 * CHUNK_BYTES, spills);
    try (TaskRunner runner =
        new TaskRunner(ports, queue, () -> limits, FakePace.uncapped(), Runnable::run)) {
      for (int steps = 0; runner.step(0) != TaskRunner.Step.IDLE; steps++) {
        assertThat(steps).isLessThan(100);
      }
    }
  }

  private List<Integer> offered() {
    return commits.stream()
        .flatMap(List::stream)
        .filter(Mark.High.class::isInstance)
        .map(high -> Integer.valueOf(((Mark.High) high).placement().table().table()))
        .toList();
  }

  @SuppressWarnings("unchecked")
  private <T> T fake(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "connect" -> fake(Session.class);
                  case "mark" -> mark((List<byte[]>) arguments[0]);
                  case "snapshot" -> {
                    readAlone.add((int) ((Shape) arguments[0]).relation());
                    yield new FakeTable().snapshot();
                  }
                  case "readWhole" -> {
                    for (Shape shape : (List<Shape>) arguments[0]) {
                      read((int) shape.relation(), (Consumer<Slice>) arguments[1]);
                      ((Consumer<Token>) arguments[2]).accept(new Token(1, List.of()));
                    }
                    yield null;
                  }
                  case "close" -> null;
                  default -> throw new AssertionError(method);
                }));
  }

  private void read(int table, Consumer<Slice> images) {
    beforeRead.accept(table);
    for (int row = 0; row < rows.applyAsInt(table); row++) {
      images.accept(ROW);
    }
  }

  private long mark(List<byte[]> marks) {
    commits.add(marks.stream().map(Slice::of).map(Mark::decode).toList());
    return commits.size();
  }
}

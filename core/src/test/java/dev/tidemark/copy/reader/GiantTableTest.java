package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.planner.Planner;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Task;
import dev.tidemark.copy.task.TaskStatus;
import dev.tidemark.copy.task.Work;
import dev.tidemark.merge.shard.SenderLoad;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Placement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Plans a table of which each id is one chunk's worth, with readers that answer but read nothing.
 */
class GiantTableTest implements Mailbox {
  private static final long CHUNK_BYTES = 4 << 20;
  private static final int READERS = 64;

  private final FakeCopy copy = new FakeCopy(List.of(0));
  private final List<Task> tasks = new ArrayList<>();
  private final Random random = new Random(1);

  @Test
  void stateFollowsTheReadersAndNotTheChunks() {
    plan(20_000);
  }

  @Test
  @Tag("long")
  void thePlannersStateFollowsTheReadersAtAMillionChunks() {
    plan(1_000_000);
  }

  @Test
  void noReadBeginsWhileTheSenderIsFilling() {
    Planner planner = planner(1_000);
    planner.observe(new SenderLoad(0, true), Set.of());
    planner.plan(List.of(copy), copy.pos, copy.pos, 0);
    assertThat(tasks).isEmpty();

    planner.observe(SenderLoad.NONE, Set.of());
    planner.plan(List.of(copy), copy.pos, copy.pos, 20);
    assertThat(tasks).isNotEmpty();
  }

  @Test
  void aSurveyAndAnEmptyReadThatKafkaHasYetToStoreLeaveTheAllowanceFree() {
    Planner planner = planner(1_000);
    long storedPos = copy.pos;
    for (long now = 0; now <= 40; now += 20) {
      planner.plan(List.of(copy), copy.pos, storedPos, now);
      assertThat(tasks).isNotEmpty();
      planner.deliver(
          "node", new Message.Report(now, tasks.stream().map(task -> run(task, 1_000)).toList()));
      tasks.clear();
    }
  }

  private Planner planner(long chunks) {
    copy.estimatedBytes = chunks * CHUNK_BYTES;
    return new Planner(0, this, copy, new Crew(List.of(), Path.of("")), random, CHUNK_BYTES, 400);
  }

  private void plan(long chunks) {
    Planner planner = planner(chunks);
    long planNanos = 0;
    long reads = 0;
    int largestState = 0;
    for (long now = 0; !copy.complete(); now += 20) {
      long start = System.nanoTime();
      planner.plan(List.of(copy), copy.pos, copy.pos(0), now);
      planNanos += System.nanoTime() - start;
      assertThat(tasks).isNotEmpty().hasSizeLessThanOrEqualTo(32);
      planner.deliver(
          "node", new Message.Report(now, tasks.stream().map(task -> run(task, chunks)).toList()));
      reads += tasks.size();
      tasks.clear();
      copy.marks.clear();
      copy.chunkSizes.clear();
      largestState = Math.max(largestState, Envelope.sealJson(1, copy.uncovered()).length);
    }
    System.out.printf(
        "%,d chunks: %,d ns of planning each; %,d bytes of ranges at most%n",
        chunks, planNanos / chunks, largestState);
    assertThat(reads).isBetween(chunks, chunks + 3);
    assertThat(largestState).isLessThan(32 << 10);
  }

  private TaskStatus run(Task task, long chunks) {
    Placement placement = task.capture().placement();
    TaskStatus queued = TaskStatus.queued(task);
    Range range = queued.chunk().range();
    long read = 0;
    if (task.work() instanceof Work.Survey(int parts)) {
      List<List<String>> bounds =
          LongStream.rangeClosed(1, parts)
              .mapToObj(part -> List.of("" + chunks * part / parts))
              .toList();
      copy.apply(new Mark.Regions(placement, task.generation(), bounds));
    } else {
      read = random.nextLong();
      copy.apply(new Mark.Low(placement, task.generation(), read, range));
      if (!((Work.Read) task.work()).whole()) {
        long from = range.from().isEmpty() ? 0 : Long.parseLong(range.from().getFirst());
        range = new Range(range.from(), List.of("" + (from + 1)));
      }
      List<Staged> staged = copy.stage(placement, List.of(List.of()));
      copy.apply(
          new Mark.High(
              placement,
              task.generation(),
              read,
              new Token(1, List.of()),
              Chunk.of(range),
              staged,
              false,
              true));
    }
    return new TaskStatus(
        task.id(),
        queued.table(),
        task.generation(),
        queued.kind(),
        TaskStatus.Phase.FINISHED,
        read,
        Chunk.of(range),
        TaskStatus.NO_PIECE,
        0,
        copy.pos,
        0,
        0,
        null);
  }

  @Override
  public String self() {
    return "planner";
  }

  @Override
  public void send(String node, int shard, byte[] message) {
    if (Message.decode(message) instanceof Message.Order(Task task)) {
      tasks.add(task);
    }
  }

  @Override
  public Optional<Assignment> assignment() {
    return Optional.of(
        new Assignment(
            "planner", "planner", List.of("planner"), Map.of("node", READERS), 0, Map.of()));
  }
}

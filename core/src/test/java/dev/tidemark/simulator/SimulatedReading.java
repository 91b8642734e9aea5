package dev.tidemark.simulator;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.planner.Planner;
import dev.tidemark.copy.reader.FakePace;
import dev.tidemark.copy.reader.Limits;
import dev.tidemark.copy.reader.ReadingPorts;
import dev.tidemark.copy.reader.TaskQueue;
import dev.tidemark.copy.reader.TaskRunner;
import dev.tidemark.copy.task.Message;
import dev.tidemark.merge.shard.Planning;
import dev.tidemark.source.Source;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node's planners and readers, with a fiber for each reader. */
final class SimulatedReading {
  private final World world;
  private final Host host;
  private final ReadingPorts ports;
  private final Limits limits;
  private final TaskQueue taskQueue;
  private final World.Bell ordered;
  private final Map<Integer, Planner> planners = new HashMap<>();
  private final Deque<TaskRunner> runners = new ArrayDeque<>();
  private final long bytesPerSecond;
  private long orders;

  SimulatedReading(
      Setup setup, Source source, Mailbox mailbox, SimulatedPipeline pipeline, Path spills) {
    world = pipeline.broker().world;
    host = pipeline.host();
    SimulatedRuns runs = new SimulatedRuns(pipeline.broker(), host);
    ports =
        new ReadingPorts(
            source, mailbox, pipeline, runs, pipeline, new SimulatedTopics(pipeline), world.random);
    limits = new Limits(setup.chunkBytes(), 1 << 20, spills);
    taskQueue = new TaskQueue(mailbox);
    bytesPerSecond = world.pick(List.of(0L, 0L, 0L, 200L, 2_000L));
    ordered = world.new Bell();
  }

  Planning planning(int shard) {
    Planner planner =
        new Planner(
            shard,
            ports.mailbox(),
            ports.progress(),
            ports.runs(),
            world.random,
            limits.chunkBytes(),
            400);
    planners.put(shard, planner);
    return planner;
  }

  void deliver(Network.Mail mail) {
    Message message = Message.decode(mail.message().toArray());
    if (!(message instanceof Message.Report report)) {
      taskQueue.accept(mail.shard(), message, world.now());
      orders++;
      ordered.fire();
    } else if (planners.containsKey(mail.shard())) {
      planners.get(mail.shard()).deliver(mail.from(), report);
    }
  }

  int readerCount() {
    return runners.size();
  }

  void assign(Assignment assignment) {
    taskQueue.tick(world.now());
    int share = assignment.readers().getOrDefault(host.name, 0);
    while (runners.size() > share) {
      TaskRunner runner = runners.removeLast();
      runner.retire();
      world.after(300, runner::abort);
    }
    while (runners.size() < share) {
      TaskRunner runner =
          new TaskRunner(
              ports,
              taskQueue,
              () -> limits,
              new FakePace(world::now, this::cap),
              work -> world.spawn(host, work));
      runners.add(runner);
      world.spawn(host, () -> work(runner));
    }
  }

  private long cap() {
    return bytesPerSecond;
  }

  private void work(TaskRunner runner) {
    try (runner) {
      while (true) {
        long seen = orders;
        switch (runner.step(world.now())) {
          case BUSY -> world.sleep(0);
          case WAITING -> world.sleep(20);
          case IDLE -> {
            if (!runners.contains(runner)) {
              return;
            }
            ordered.await(() -> orders > seen, 200);
          }
        }
      }
    }
  }
}

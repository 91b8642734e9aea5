package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.planner.Planner;
import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.copy.task.Message;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.merge.shard.SenderLoad;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A planner and three reader nodes on one thread and one clock, copying one table. */
final class Crew implements RunStore {
  static final long CHUNK_BYTES = 4096;
  static final int READERS = 2;
  private static final int TICK_MILLIS = 10;

  final FakeTable table = new FakeTable();
  final FakeCopy copy;

  /** If set, a second table of the shard, with the same rows. */
  FakeCopy neighbour;

  final Map<String, Node> nodes = new TreeMap<>();
  final Map<Long, byte[]> blocks = new HashMap<>();
  final Set<Object> closed = Collections.newSetFromMap(new IdentityHashMap<>());
  long nowMillis;
  boolean commits = true;

  /** Each reader's cap, or zero. */
  long bytesPerSecond;

  /** The planner is told that its merger has come no further. */
  long mergedUpTo = Long.MAX_VALUE;

  /** If set, the planner is not shown this copy, as while another lane of its name has the turn. */
  FakeCopy hidden;

  /** The names of the tables that have parked records in the planner's shard. */
  Set<String> parked = Set.of();

  /** If above zero, about one in this many snapshots fails. */
  int failEvery;

  RuntimeException failure = new SourceException("the connection broke");

  Runnable eachTick = () -> {};

  /**
   * While set, marks get positions far ahead, and reach no merger, as a failover will undo them.
   */
  boolean losesMarks;

  private long lostPos = 1L << 40;

  private final Random random = new Random(7);
  private final Path spills;
  private final Deque<Runnable> mail = new ArrayDeque<>();
  private final Map<Token, Object> takers = new HashMap<>();
  private Planner planner;
  private long nextOffset;

  Crew(List<Integer> chunkColumns, Path spills) {
    this(chunkColumns, FakeTable.SHAPE, spills);
  }

  Crew(List<Integer> chunkColumns, Shape shape, Path spills) {
    table.clock = () -> nowMillis;
    this.spills = spills;
    copy = new FakeCopy(chunkColumns, shape);
    List.of("a", "b", "c").forEach(name -> nodes.put(name, new Node(name)));
    replacePlanner();
  }

  void replacePlanner() {
    movePlannerTo("planner");
  }

  void movePlannerTo(String node) {
    planner = new Planner(0, new Node(node), copy, this, random, CHUNK_BYTES, 400);
  }

  void kill(String node) {
    nodes.remove(node).runners.forEach(TaskRunner::close);
  }

  void runUntil(BooleanSupplier done) {
    for (long deadline = nowMillis + 600_000; !done.getAsBoolean(); nowMillis += TICK_MILLIS) {
      assertThat(nowMillis).as("the copy makes progress").isLessThan(deadline);
      copy.pos++; // A heartbeat.
      eachTick.run();
      List<CopyView> copies =
          Stream.of(copy, neighbour)
              .filter(one -> one != null && !one.complete())
              .map(CopyView.class::cast)
              .toList();
      planner.observe(SenderLoad.NONE, parked);
      planner.plan(
          copies.stream().filter(one -> !one.equals(hidden)).toList(),
          Math.min(copy.pos, mergedUpTo),
          copy.pos(0),
          nowMillis);
      Set<Long> reads = new HashSet<>();
      copies.forEach(one -> reads.addAll(one.windows().keySet()));
      Runnable afterwards = planner.beforeCommit(reads, nowMillis);
      if (commits) {
        afterwards.run();
      }
      while (!mail.isEmpty()) {
        mail.remove().run();
      }
      for (Node node : nodes.values()) {
        node.taskQueue.tick(nowMillis);
        if (!node.stuck) {
          node.runners.forEach(runner -> runner.step(nowMillis));
        }
      }
    }
  }

  void runFor(long millis) {
    long end = nowMillis + millis;
    runUntil(() -> nowMillis >= end);
  }

  @Override
  public List<RunAddress> put(int shard, int spread, List<byte[]> more) {
    List<RunAddress> addresses = new ArrayList<>();
    for (byte[] block : more) {
      blocks.put(nextOffset, block);
      addresses.add(new RunAddress(0, nextOffset++, 0));
    }
    return addresses;
  }

  @Override
  public Optional<byte[]> get(RunAddress address) {
    return Optional.ofNullable(blocks.get(address.offset()));
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> ends(int shard) {
    return CompletableFuture.completedFuture(Map.of(0, nextOffset));
  }

  @Override
  public void trim(Map<Integer, Long> ends) {
    blocks.keySet().removeIf(offset -> offset < ends.get(0));
  }

  /** Readers use only a few of a source's methods; any other call fails the test. */
  private <T> T only(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (session, method, arguments) ->
                switch (method.getName()) {
                  case "connect" -> only(Session.class);
                  case "snapshot" -> snapshot(session);
                  case "join" -> table.join((String) arguments[1]);
                  case "mark" ->
                      mark(
                          session,
                          Mark.decode(Slice.of((byte[]) ((List<?>) arguments[0]).getFirst())));
                  case "token" -> new Token(0, List.of());
                  case "heartbeat" -> mark(session, new Mark.Heartbeat(new Token(0, List.of()), 0));
                  case "close" -> closed.add(session);
                  case "toString" -> type.getSimpleName();
                  default -> throw new AssertionError(method);
                }));
  }

  private Snapshot snapshot(Object session) {
    if (failEvery > 0 && random.nextInt(failEvery) == 0) {
      throw failure;
    }
    Snapshot snapshot = table.snapshot();
    takers.put(snapshot.token(), session);
    return snapshot;
  }

  private long mark(Object session, Mark mark) {
    if (closed.contains(session)) {
      throw new SourceException("the connection is closed");
    }
    if (losesMarks) {
      return ++lostPos;
    }
    if (failEvery > 0 && mark instanceof Mark.High high) {
      assertThat(takers.get(high.token())).as("the token's own session").isSameAs(session);
    }
    if (mark instanceof Mark.ForTable one && !copyOf(one.placement()).equals(copy)) {
      neighbour.apply(mark);
      return ++copy.pos;
    }
    return copy.apply(mark);
  }

  private FakeCopy copyOf(Placement placement) {
    return placement.equals(copy.capture().placement()) ? copy : neighbour;
  }

  /** A stuck node still reports, but its readers stand still. */
  final class Node implements Mailbox {
    final TaskQueue taskQueue = new TaskQueue(this);
    boolean stuck;
    Executor aside = Runnable::run;
    final List<TaskRunner> runners = new ArrayList<>();
    private final String name;

    Node(String name) {
      this.name = name;
      StagingWriter staging = (placement, lanes) -> copyOf(placement).stage(placement, lanes);
      ReadingPorts ports =
          new ReadingPorts(only(Source.class), this, staging, Crew.this, copy, copy, random);
      Limits limits = new Limits(CHUNK_BYTES, 64 * CHUNK_BYTES, spills);
      while (runners.size() < READERS) {
        runners.add(
            new TaskRunner(
                ports,
                taskQueue,
                () -> limits,
                new FakePace(() -> nowMillis, () -> bytesPerSecond),
                work -> aside.execute(work)));
      }
    }

    @Override
    public String self() {
      return name;
    }

    @Override
    public void send(String node, int shard, byte[] bytes) {
      Message message = Message.decode(bytes);
      mail.add(() -> {
        if (message instanceof Message.Report report && nodes.containsKey(name)) {
          planner.deliver(name, report);
        } else if (nodes.containsKey(node)) {
          nodes.get(node).taskQueue.accept(shard, message, nowMillis);
        }
      });
    }

    @Override
    public Optional<Assignment> assignment() {
      Map<String, Integer> readers = new TreeMap<>();
      nodes.keySet().forEach(node -> readers.put(node, READERS));
      return Optional.of(
          new Assignment("planner", "planner", List.of("planner"), readers, 0, Map.of()));
    }
  }
}

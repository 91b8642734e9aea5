package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.ClusterView;
import dev.tidemark.kafka.ClusterWatch;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.load.Table;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.progress.TableState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Tells a test who has which role and how far the output is. Judging is the checker's job. */
public final class Watch implements AutoCloseable {
  private final Rig rig;
  private final Pipeline pipeline;
  private ClusterWatch cluster;

  Watch(Rig rig) {
    this.rig = rig;
    pipeline = Pipeline.open(rig.config());
  }

  public synchronized ClusterView view() {
    if (cluster == null) {
      await("the pipeline exists", pipeline::exists);
      cluster = ClusterWatch.open(pipeline);
    }
    return cluster.view();
  }

  /** As {@link Programs#await}, but fails at once if a node dies by itself. */
  public void await(String what, BooleanSupplier condition) {
    try {
      Programs.await(
          what,
          () -> {
            rig.assertNoNodeDied();
            try {
              return condition.getAsBoolean();
            } catch (PipelineException blind) {
              System.out.println(
                  "the test cannot see the pipeline just now: " + blind.getMessage());
              return false;
            }
          });
    } catch (AssertionError e) {
      CommandResult status = rig.run("status");
      throw new AssertionError(e.getMessage() + "\n" + status.out() + status.err(), e);
    }
  }

  /** Waits until the cluster consists of exactly the nodes that run. */
  public void awaitJoined() {
    await(
        "the running nodes have joined",
        () -> {
          ClusterView view = view();
          return view.assignment().isPresent()
              && view.nodes().size() == rig.nodes().stream().filter(TestNode::running).count()
              && view.nodes().stream().allMatch(member -> nodeOf(member).isPresent());
        });
  }

  /**
   * A running node with the role {@code coordinator}, {@code relay}, {@code merger} or {@code
   * reader}. Of several, it is the one with the fewest other roles.
   */
  public TestNode nodeWith(String role) {
    return awaitNode("a node is " + role, member -> member.roles().contains(role));
  }

  /** The node that merges the table's first lane. */
  public TestNode mergerOf(Table table) {
    await(table.name() + " is placed", () -> !lanes(table).isEmpty());
    int shard = lanes(table).getFirst().placement().shards().getFirst();
    return awaitNode(
        "a node merges " + table.name(),
        member ->
            view().assignment().stream()
                .anyMatch(assignment -> assignment.mergers().get(shard).equals(member.id())));
  }

  private TestNode awaitNode(String what, Predicate<ClusterView.Member> wanted) {
    List<TestNode> found = new ArrayList<>();
    await(
        what,
        () ->
            found.addAll(
                view().nodes().stream()
                    .filter(wanted)
                    .sorted(Comparator.comparingInt(member -> member.roles().size()))
                    .flatMap(member -> nodeOf(member).stream())
                    .toList()));
    return found.getFirst();
  }

  /** The id that a running node has in assignments. */
  public String idOf(TestNode node) {
    List<String> ids = new ArrayList<>();
    await(
        node + " has joined",
        () ->
            ids.addAll(
                view().nodes().stream()
                    .filter(member -> member.pid() == node.process().pid())
                    .map(ClusterView.Member::id)
                    .toList()));
    return ids.getFirst();
  }

  private Optional<TestNode> nodeOf(ClusterView.Member member) {
    return rig.nodes().stream()
        .filter(node -> node.running() && node.process().pid() == member.pid())
        .findFirst();
  }

  /** The table's lanes that have reported. */
  public List<LaneProgress> lanes(Table table) {
    return shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().equals(table.tableName()))
        .sorted(Comparator.comparingInt(LaneProgress::lane))
        .toList();
  }

  public boolean isIn(Table table, TableState state) {
    List<LaneProgress> lanes = lanes(table);
    return !lanes.isEmpty() && lanes.stream().allMatch(lane -> lane.state() == state);
  }

  public long copiedRows(Table table) {
    return lanes(table).stream().mapToLong(LaneProgress::copiedRows).sum();
  }

  /** Waits until the table is being copied or repaired, and more of it has been emitted. */
  public void awaitCopyProgress(Table table) {
    long before = copiedRows(table);
    await(
        "the copy of " + table.name() + " moves on",
        () -> {
          long copied = copiedRows(table);
          assertThat(before > 0 && isIn(table, TableState.LIVE))
              .as("the copy of %s ended too soon for this test", table.name())
              .isFalse();
          return copied > 0 && copied != before;
        });
  }

  /** Waits until every shard has emitted a commit made after this call. */
  public void awaitCaughtUp() {
    long nowMicros = System.currentTimeMillis() * 1000;
    await(
        "every shard has caught up",
        () ->
            shards().stream().filter(shard -> shard.commitMicros() > nowMicros).count()
                == pipeline.shards());
  }

  /** The age of the slowest shard's newest commit. */
  public long lagMillis() {
    long oldestMicros =
        shards().stream().mapToLong(ShardProgress::commitMicros).min().orElseThrow();
    return System.currentTimeMillis() - oldestMicros / 1000;
  }

  /** The latest report of each shard that has made one. */
  public List<ShardProgress> shards() {
    view();
    return IntStream.range(0, pipeline.shards())
        .mapToObj(pipeline.progress()::shard)
        .flatMap(Optional::stream)
        .toList();
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
    }
    pipeline.close();
  }
}

package dev.tidemark.simulator;

import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowCursor;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.TableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A reader that nobody asked for, as a node that was taken for dead can be. It follows the protocol
 * but not the plan: it reads any range, does not wait for the barrier, and dawdles.
 */
record StrayReader(Simulation simulation, Host host, Placement placement) {
  void run() {
    SimulatedPipeline pipeline = new SimulatedPipeline(simulation.broker, host);
    Optional<Relation> relation = simulation.database.find(placement.table());
    List<LaneProgress> lanes = pipeline.lanes(placement);
    if (relation.isPresent()
        && !lanes.isEmpty()
        && Set.of(TableState.COPYING, TableState.LIVE).contains(lanes.getFirst().state())
        && lanes.getFirst().relation() == relation.get().id
        && lanes.getFirst().layout() == relation.get().layout()) {
      try (Session session = new SimulatedSource(simulation.database, host).connect("stray")) {
        read(session, pipeline, relation.get().shape(), lanes.getFirst().generation());
      } catch (SourceException | ShapeChangedException | TableException | Broker.Unreachable e) {
        simulation.world.count("stray read failed");
      }
    }
  }

  private void read(Session session, StagingWriter staging, Shape shape, long generation) {
    World world = simulation.world;
    long read = world.random.nextLong();
    long middle = RowHasher.LIMIT / 2;
    Chunk chunk =
        world.pick(
            List.of(
                Chunk.of(Range.ALL),
                new Chunk(Range.ALL, 0, middle),
                new Chunk(Range.ALL, middle, RowHasher.LIMIT)));
    world.sleep(world.random.nextInt(world.chance(0.5) ? 10 : 1500));
    session.mark(List.of(new Mark.Low(placement, generation, read, Range.ALL).encode()));
    Capture started = simulation.database.laneFunctions.startOf(placement.table(), generation);
    if (started == null) {
      return;
    }
    RowHasher hasher = started.with(shape, List.of()).hasher();
    try (RowMultiset multiset = new RowMultiset(hasher, 1 << 20, simulation.spills)) {
      Token token;
      try (Snapshot snapshot = session.snapshot(shape)) {
        token = snapshot.token();
        snapshot.read(List.of(), Range.ALL, image -> multiset.add(image, 1));
      }
      List<Staged> staged = staging.stage(placement, byLane(multiset, hasher, chunk));
      world.sleep(world.random.nextInt(world.chance(0.5) ? 10 : 700));
      Mark high = new Mark.High(placement, generation, read, token, chunk, staged, false, true);
      session.mark(List.of(high.encode()));
      world.count("stray read");
    }
  }

  private List<List<Segment>> byLane(RowMultiset multiset, RowHasher hasher, Chunk chunk) {
    List<List<Segment>> lanes = new ArrayList<>();
    while (lanes.size() < placement.lanes()) {
      List<Segment> segments = new ArrayList<>();
      Segment.Builder builder = new Segment.Builder(segments::add);
      for (RowCursor rows = multiset.sorted(); rows.next(); ) {
        if (chunk.hasHash(rows.hash())
            && hasher.lane(rows.image(), placement.lanes()) == lanes.size()) {
          builder.add(rows.hash(), rows.image(), rows.count());
        }
        if (simulation.world.chance(0.3)) {
          builder.flush();
        }
      }
      builder.flush();
      lanes.add(segments);
    }
    return lanes;
  }
}

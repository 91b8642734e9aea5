package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Session;
import java.util.List;

/** Runs {@code resnapshot --fresh}, and first empties the table's sinks if its error says so. */
record FreshCopyCommand(Database database, Broker broker, Host host) {
  void run(Placement table, long wallMillis) {
    SimulatedPipeline pipeline = new SimulatedPipeline(broker, host);
    long reportedPos = pipeline.pos(table);
    List<LaneProgress> lanes = pipeline.lanes(table);
    long base;
    try (Session session = new SimulatedSource(database, host).connect(host.name)) {
      base = Bases.choose(session::noteSeqBase, lanes, 0, wallMillis);
    }
    broker.oracle.excuses.copyAfresh(table.table(), base);
    broker.world.count("fresh copy of a damaged table");
    if (lanes.stream().anyMatch(lane -> lane.parked() != null)) {
      broker.world.count("parked records given up");
      broker.oracle.excuses.givenUp.begin(table.table());
    }
    boolean empties = lanes.stream().anyMatch(FreshCopyCommand::needsEmptySinks);
    if (empties) {
      broker.world.count("sinks emptied");
      broker.emptiedSinks.add(table.table(), table.topic(), base);
    }
    Mark fresh = Bases.freshCopy(table, reportedPos, lanes, base, empties);
    Slice mark = Slice.of(Bases.belowAnyMove(List.of(fresh), pipeline).getFirst().encode());
    long txid = database.begin();
    database.log(txid, List.of(log -> log.mark(mark)));
    database.running.remove(txid);
  }

  static boolean needsEmptySinks(LaneProgress lane) {
    return String.valueOf(lane.error()).endsWith("--emptied");
  }
}

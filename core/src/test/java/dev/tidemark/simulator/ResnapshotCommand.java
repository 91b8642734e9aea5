package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.recovery.Bases;
import dev.tidemark.source.Session;
import java.util.List;

/**
 * Runs {@code resnapshot} as a failed table's error says, and first empties its sinks if need be.
 */
record ResnapshotCommand(Database database, Broker broker, Host host) {
  void run(Placement table, long wallMillis) {
    SimulatedPipeline pipeline = new SimulatedPipeline(broker, host);
    long reportedPos = pipeline.pos(table);
    List<LaneProgress> lanes = pipeline.lanes(table);
    if (lanes.stream()
        .filter(lane -> lane.state() == TableState.FAILED)
        .allMatch(ResnapshotCommand::awaitsApproval)) {
      broker.world.count("schema change approved");
      broker.oracle.excuses.askForRepair(table.table());
      log(new Mark.Resnapshot(table));
      return;
    }
    if (lanes.stream().anyMatch(ResnapshotCommand::isClosed)) {
      broker.world.count("closed name opened");
    }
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
    boolean empties = lanes.stream().anyMatch(ResnapshotCommand::needsEmptySinks);
    if (empties) {
      broker.world.count("sinks emptied");
      broker.emptiedSinks.add(table.table(), table.topic(), base);
    }
    Mark fresh = Bases.freshCopy(table, reportedPos, lanes, base, empties);
    log(Bases.belowAnyMove(List.of(fresh), pipeline).getFirst());
  }

  private void log(Mark mark) {
    long txid = database.begin();
    database.log(txid, List.of(log -> log.mark(Slice.of(mark.encode()))));
    database.running.remove(txid);
  }

  static boolean awaitsApproval(LaneProgress lane) {
    return String.valueOf(lane.error()).contains("on_schema_change is \"stop\"");
  }

  static boolean isClosed(LaneProgress lane) {
    return String.valueOf(lane.error()).startsWith("an earlier table of this name has left rows");
  }

  static boolean needsEmptySinks(LaneProgress lane) {
    return String.valueOf(lane.error()).endsWith("--emptied");
  }
}

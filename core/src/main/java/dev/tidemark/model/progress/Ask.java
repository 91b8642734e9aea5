package dev.tidemark.model.progress;

import java.util.List;
import java.util.Optional;

/** The option of {@code resnapshot} that a failed lane needs. Its error ends with that. */
public enum Ask {
  FRESH("--fresh"),
  EMPTIED("--emptied");

  final String option;

  Ask(String option) {
    this.option = option;
  }

  public boolean isMadeBy(List<LaneProgress> lanes) {
    return lanes.stream().anyMatch(lane -> lane.asksFor(this));
  }

  /**
   * The error of a lane that asks for the sinks to be emptied, while another lane of its table
   * still writes to them. They would keep those rows, so nobody must act on it yet.
   */
  public static Optional<String> premature(List<LaneProgress> lanes) {
    return lanes.stream()
        .filter(lane -> !lane.retry() && lane.asksFor(EMPTIED))
        .findFirst()
        .filter(_ -> lanes.stream().anyMatch(Ask::isWriting))
        .map(LaneProgress::error);
  }

  /**
   * Whether commands are to withhold that error. Nothing stops the lanes of a table that is gone.
   */
  public static boolean awaitsAStop(List<LaneProgress> lanes) {
    return premature(lanes).isPresent()
        && lanes.stream().anyMatch(lane -> isWriting(lane) && lane.eventsTo() == null);
  }

  private static boolean isWriting(LaneProgress lane) {
    return lane.state() == TableState.LIVE || lane.state().hasCopy();
  }
}

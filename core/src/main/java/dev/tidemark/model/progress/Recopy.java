package dev.tidemark.model.progress;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a table is read again. It is only shown to operators, and decides nothing. */
public enum Recopy {
  SCHEMA("a migration changed its rows, its key or its captured columns"),
  NAME("it was dropped or renamed, or another table took its name"),
  TRUNCATE("it was truncated"),
  MOVE("it has moved to another topic or more partitions"),
  GAP("some of its changes were lost"),
  FAILURE("it had failed"),
  REQUEST("resnapshot or new-epoch asked for it"),
  CONFIG("its settings have changed"),
  DOUBT("its output could not be shown to be whole");

  private final String reason;

  Recopy(String reason) {
    this.reason = reason;
  }

  /** Its name in reports and metrics. */
  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** What follows "because". */
  public String reason() {
    return reason;
  }
}

package dev.tidemark.model.progress;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a table is read again. It can decide how the table is read, but not its rows. */
public enum Recopy {
  SCHEMA("a migration changed its rows, its key or its captured columns"),
  NAME("it was dropped or renamed, or another table took its name"),
  TRUNCATE("it was truncated"),
  MOVE("it has moved to another topic or more partitions"),
  GAP("some of its changes were lost"),
  FAILURE("it had failed"),
  REQUEST("resnapshot or new-epoch asked for it"),
  CONFIG("its settings have changed"),
  PAGES("the source could not tell on which pages its changes were"),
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

  /** Whether it takes the place of an earlier cause, as it calls for another kind of read. */
  public boolean overrides(Recopy earlier) {
    return this == PAGES || (this == REQUEST && earlier == GAP);
  }

  /** What follows "because". */
  public String reason() {
    return reason;
  }
}

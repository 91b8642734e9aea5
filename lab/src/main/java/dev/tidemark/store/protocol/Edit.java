package dev.tidemark.store.protocol;

import org.jspecify.annotations.Nullable;

/** What an update does to one column: sets it to the value, or adds the value to an integer. */
public record Edit(int column, boolean adds, @Nullable String value) {
  public static Edit set(int column, @Nullable String value) {
    return new Edit(column, false, value);
  }

  public static Edit add(int column, long amount) {
    return new Edit(column, true, Long.toString(amount));
  }
}

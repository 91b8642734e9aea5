package dev.tidemark.client;

import java.util.Map;
import java.util.Set;

/** Bookmarks for tests that have no Kafka. */
public final class Bookmarks {
  private Bookmarks() {}

  public static Bookmark start() {
    Selection all = new Selection(Set.of(), Selection.Mode.ROWS);
    return new Bookmark(
        "none", all, SourcePosition.START, Map.of(), Map.of(), SourcePosition.START);
  }
}

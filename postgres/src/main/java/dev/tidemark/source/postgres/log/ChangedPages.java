package dev.tidemark.source.postgres.log;

import dev.tidemark.model.chunk.Page;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the pages of changes by the positions of their records in the log. The slot keeps that log
 * until the changes have been confirmed.
 */
final class ChangedPages {
  private static final Pattern BLOCK =
      Pattern.compile(
          "blkref #(?<id>[01]): rel \\d+/\\d+/(?<file>\\d+) fork main blk (?<page>\\d+)");

  private final Database database;
  private final Names names;

  ChangedPages(Database database, Names names) {
    this.database = database;
    this.names = names;
  }

  boolean canBeFound() {
    return database.test(names.sql("SELECT @name@.record_inspector() IS NOT NULL"));
  }

  /** One record can hold many inserts, and a change can go to two shards, so positions repeat. */
  List<Pages> at(List<Long> positions) {
    Map<Long, Pages> found = new HashMap<>();
    database
        .query(
            names.sql("SELECT pos, blocks FROM @name@.changed_blocks(?::bigint[])"),
            row -> Map.entry(row.getLong(1), parse(row.getString(2))),
            (Object) positions.stream().mapToLong(Long::longValue).distinct().toArray())
        .forEach(one -> found.put(one.getKey(), one.getValue()));
    return positions.stream().map(pos -> found.getOrDefault(pos, Pages.UNKNOWN)).toList();
  }

  /** Block 0 is the row's page. An update that moves its row has the old page as block 1. */
  static Pages parse(String blocks) {
    Page first = Page.UNKNOWN;
    Page old = Page.UNKNOWN;
    for (Matcher block = BLOCK.matcher(blocks); block.find(); ) {
      old = new Page(Long.parseLong(block.group("file")), Long.parseLong(block.group("page")));
      first = block.group("id").equals("0") ? old : first;
    }
    return new Pages(old, first);
  }
}

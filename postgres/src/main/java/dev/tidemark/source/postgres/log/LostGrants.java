package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description.Refused;
import dev.tidemark.source.Exclusions;
import dev.tidemark.source.TableColumns;
import dev.tidemark.source.TableColumns.Member;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The columns that Tidemark's role could not read when a command dropped them, or dropped or moved
 * their tables. See {@code announce_lost_grants} in lost_grants.sql.
 *
 * @param tables their names until then, by relation
 * @param columns by number
 */
record LostGrants(String schema, Map<Long, String> tables, Map<Integer, String> columns) {
  static LostGrants parse(Slice json) {
    return Definition.JSON.readValue(json.text(), LostGrants.class);
  }

  /** For the tables in which no list excludes one of these columns. */
  Map<Long, Refused> refusals(Exclusions exclusions) {
    List<Member> members =
        columns.entrySet().stream()
            .map(column -> new Member(column.getKey(), column.getValue(), Set.of(), true))
            .toList();
    Map<Long, Refused> refusals = new HashMap<>();
    tables.forEach((relation, table) -> {
      TableName name = new TableName(schema, table);
      exclusions.ungranted(new TableColumns(relation, name, members)).stream()
          .findFirst()
          .map(column -> CaptureProblems.reason(CaptureProblems.ungranted(name, column)))
          .ifPresent(why -> refusals.put(relation, new Refused(name, why)));
    });
    return refusals;
  }
}

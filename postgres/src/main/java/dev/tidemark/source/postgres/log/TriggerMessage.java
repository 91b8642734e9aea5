package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.catalog.Definition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One message of the event triggers. It stands for any number of tables that differ only in their
 * ids and names, as partitions do.
 *
 * @param relation the only table, in a message that has no {@code relations}
 * @param definition the first table's; null if the tables were dropped, or the cause is unknown
 * @param names by relation, without the schema
 * @param parents of a new partition, in a message whose definition has none
 * @param attachments in place of the definition's, if there are several tables
 * @param bytes by relation, for tables that arrive with rows
 * @param memberships a hash of those that gave Tidemark's role its rights; null before 0.8.0
 * @param unselectable the columns that have no grant, whatever their schema has; null before 0.8.0
 * @param contested in a message on grants, the tables whose grants another transaction is changing
 * @param born the arriving tables that this transaction has made; null before 0.9.0
 */
record TriggerMessage(
    long relation,
    @Nullable List<Long> relations,
    DdlChange.Cause cause,
    @Nullable Definition definition,
    @Nullable Map<Long, String> names,
    @Nullable List<TableName> parents,
    @Nullable Map<Long, Attachment> attachments,
    @Nullable Map<Long, Long> bytes,
    @Nullable Integer memberships,
    @Nullable List<Integer> unselectable,
    @Nullable Set<Long> contested,
    @Nullable List<Long> born) {

  static TriggerMessage parse(Slice json) {
    return Payloads.parse(json, TriggerMessage.class);
  }

  boolean isContested(long table) {
    return contested != null && contested.contains(table);
  }

  List<DdlChange> alterations() {
    if (relations == null) {
      return List.of(new DdlChange(relation, cause, definition, 0));
    }
    Map<Long, Long> sizes = bytes == null ? Map.of() : bytes;
    return relations.stream()
        .map(each -> new DdlChange(each, cause, definitionOf(each), sizes.getOrDefault(each, 0L)))
        .toList();
  }

  private @Nullable Definition definitionOf(long table) {
    String name = names == null ? null : names.get(table);
    if (definition == null || name == null) {
      return null;
    }
    return new Definition(
        table,
        definition.schema(),
        name,
        definition.logged(),
        definition.fullIdentity(),
        definition.published(),
        definition.logsGenerated(),
        definition.encoding(),
        definition.oddMoney(),
        definition.closed(),
        parents == null ? definition.parents() : parents,
        definition.ancestors(),
        attachments == null ? definition.attachments() : attachments,
        definition.attributes(),
        definition.indexes());
  }
}

package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the config of the first relay to read a table's arrival has given that table. Another relay
 * may tell its other shards, and lanes that disagree would lose or repeat events.
 *
 * @param pos that of the arrival's transaction
 * @param awaited as {@link Redirect#awaited}
 */
public record Birth(
    long relation,
    long pos,
    List<TableName> parents,
    Settings settings,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic events,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventsTopic awaited) {
  boolean isOfSameTable(Birth other) {
    return relation == other.relation && parents.equals(other.parents);
  }
}

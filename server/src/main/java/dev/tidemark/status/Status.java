package dev.tidemark.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.Recopy;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * A pipeline at one moment. Its JSON is what {@code status --json} prints.
 *
 * @param lagMillis the age of the latest commit that the slowest shard has merged; null until every
 *     shard has merged one
 * @param headroomBytes how much more log the source will keep; null if unlimited or unknown
 * @param headroomMillis how long that lasts at the log's recent rate; null if unknown
 * @param failover what a failover of the source would do to the events; null with no standby
 * @param changes a running count of the source changes that have been merged
 * @param epoch the highest that a shard has reported
 * @param halt why the pipeline, or a shard, stands still until an operator acts; else null
 * @param copyLimit null unless a copy is under way
 * @param warnings what needs an operator, apart from the tables' and the nodes' own errors
 */
public record Status(
    String name,
    long timeMillis,
    @Nullable Long lagMillis,
    @Nullable Long headroomBytes,
    @Nullable Long headroomMillis,
    @Nullable String failover,
    long changes,
    int epoch,
    @Nullable String halt,
    @Nullable CopyLimit copyLimit,
    List<String> warnings,
    List<Table> tables,
    List<Node> nodes) {

  /** A table's states, as users see them. */
  public static final List<String> STATES =
      List.of("live", "streaming", "copying", "repairing", "pending", "failed");

  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /**
   * One table, summed over its lanes.
   *
   * @param node the merger of its first lane; null while there is none
   * @param rows how many rows its output adds up to
   * @param copiedRows by the copy under way; all of them once the table is live
   * @param waiting whether the copy waits for transactions that were open when it started
   * @param map a {@link dev.tidemark.model.chunk.CopyMap}
   * @param scanPercent how much of a scan has been read, while that goes on; else zero
   * @param recopy why it is being read again, or is about to be; null in a first copy
   * @param eventsTopic null unless it has one
   */
  public record Table(
      String name,
      String state,
      long pos,
      @Nullable String node,
      String topic,
      @Nullable String error,
      @Nullable Long lagMillis,
      long rows,
      long copiedRows,
      long estimatedRows,
      boolean paused,
      boolean waiting,
      String map,
      int scanPercent,
      LaneProgress.@Nullable Gap gap,
      @Nullable Recopy recopy,
      @Nullable String eventsTopic) {

    @JsonProperty("recopy_note")
    public @Nullable String recopyNote() {
      return recopy == null ? null : "read again because " + recopy.reason();
    }

    /** A table that is never read has nothing to wait for either. */
    public boolean live() {
      return state.equals("live") || state.equals("streaming");
    }

    public boolean failed() {
      return state.equals("failed");
    }

    /** The estimate may be low, so an unfinished copy always has something left. */
    @JsonProperty("rows_left")
    public long rowsLeft() {
      return live() || failed() ? 0 : Math.max(estimatedRows - copiedRows, copiedRows / 99 + 1);
    }
  }

  /** One live node. {@code http} is the address of its page and its metrics. */
  public record Node(
      String id,
      String host,
      long pid,
      List<String> roles,
      @Nullable String http,
      @Nullable String error) {}

  public long count(String state) {
    return tables.stream().filter(table -> table.state().equals(state)).count();
  }

  public long copiedRows() {
    return tables.stream().mapToLong(Table::copiedRows).sum();
  }

  public long rowsLeft() {
    return tables.stream().mapToLong(Table::rowsLeft).sum();
  }

  public String json() {
    return JSON.writeValueAsString(this);
  }
}

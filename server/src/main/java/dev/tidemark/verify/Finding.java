package dev.tidemark.verify;

import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What verifying one table came to. */
public sealed interface Finding {
  TableName table();

  /**
   * The output equals the source. {@code byDigest} if its old records were not there to be read.
   */
  record Exact(TableName table, long rows, boolean byDigest, List<String> notes)
      implements Finding {}

  /**
   * The output is wrong.
   *
   * @param missing copies of rows that the source has and the output lacks
   * @param extra copies of rows that the output has and the source lacks
   * @param examples the first few rows that differ
   * @param flaws what is wrong with the topic's records, apart from their sum
   */
  record Differs(TableName table, long missing, long extra, List<Row> examples, List<String> flaws)
      implements Finding {}

  /** Nothing is known either way. */
  record Unverified(TableName table, String reason) implements Finding {}

  /**
   * A row that differs.
   *
   * @param surplus how many more copies the output has than the source; negative if it has fewer
   * @param values by column name, with long ones cut short
   */
  record Row(long surplus, Map<String, @Nullable String> values) {}
}

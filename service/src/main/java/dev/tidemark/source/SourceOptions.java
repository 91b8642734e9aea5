package dev.tidemark.source;

import dev.tidemark.table.TableName;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What a source is told about the pipeline that uses it.
 *
 * @param pipeline the pipeline's name; several may capture one database
 * @param included whether a table is captured
 * @param excludedColumns the columns to keep out of a table's shape and images. A table that lacks
 *     one of them is refused, as it may have been renamed.
 * @param acceptedRisks names of the unsafe server settings that the user accepts
 */
public record SourceOptions(
    String url,
    String pipeline,
    Predicate<TableName> included,
    Function<TableName, Set<String>> excludedColumns,
    Set<String> acceptedRisks,
    Path spillDirectory) {

  /** Leaves out the URL, which may hold a password. */
  @Override
  public String toString() {
    return "SourceOptions[" + pipeline + "]";
  }
}

package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a source is told about the pipeline that uses it.
 *
 * @param replicas the URLs of standbys that are to serve the reads
 * @param pipeline the pipeline's name; several may capture one database
 * @param included whether a table is captured
 * @param excludedColumns the columns to keep out of a table's shape and images. A table that lacks
 *     one of them is refused, as it may have been renamed.
 * @param maxConnections for the whole cluster
 * @param formerNames the names under which a relation was captured before it got this one, latest
 *     first
 * @param acceptedRisks names of the unsafe server settings that the user accepts
 */
public record SourceOptions(
    String url,
    List<String> replicas,
    String pipeline,
    Predicate<TableName> included,
    Function<TableName, Set<String>> excludedColumns,
    Set<String> acceptedRisks,
    Path spillDirectory,
    int maxConnections,
    BiFunction<Long, TableName, List<TableName>> formerNames,
    ExclusionCheck exclusionCheck,
    Patterns patterns) {

  /**
   * Which tables are captured, for a source that must decide while no node runs. A {@code *} stands
   * for any run of characters in {@code schema.table}.
   */
  public record Patterns(List<String> include, List<String> exclude) {}

  /** For a pipeline that has captured nothing. */
  public SourceOptions(
      String url,
      String pipeline,
      Predicate<TableName> included,
      Function<TableName, Set<String>> excludedColumns,
      Set<String> acceptedRisks,
      Path spillDirectory,
      int maxConnections) {
    this(
        url,
        List.of(),
        pipeline,
        included,
        excludedColumns,
        acceptedRisks,
        spillDirectory,
        maxConnections,
        (_, _) -> List.of(),
        ExclusionCheck.NONE,
        new Patterns(List.of("*"), List.of()));
  }

  public SourceOptions withFormerNames(BiFunction<Long, TableName, List<TableName>> names) {
    return new SourceOptions(
        url,
        replicas,
        pipeline,
        included,
        excludedColumns,
        acceptedRisks,
        spillDirectory,
        maxConnections,
        names,
        exclusionCheck,
        patterns);
  }

  /** The table's own excluded columns, or else those that it had under an earlier name. */
  public Set<String> excluded(long relation, TableName name) {
    return Stream.concat(Stream.of(name), formerNames.apply(relation, name).stream())
        .map(excludedColumns)
        .filter(columns -> !columns.isEmpty())
        .findFirst()
        .orElse(Set.of());
  }

  /** Leaves out the URL, which may hold a password. */
  @Override
  public String toString() {
    return "SourceOptions[" + pipeline + "]";
  }
}

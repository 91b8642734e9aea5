package dev.tidemark.source;

import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.Gates;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What a source is told about the pipeline that uses it.
 *
 * @param replicas the URLs of standbys that are to serve the reads
 * @param pipeline the pipeline's name; several may capture one database
 * @param included whether a table is captured
 * @param maxConnections for the whole cluster; empty if the {@link ConnectionLimit} goes by size
 * @param gates the columns to keep out of a table's shape and images
 * @param blobs is given each blob's pieces before any image that refers to it is handed over
 * @param acceptedRisks names of the unsafe server settings that the user accepts
 */
public record SourceOptions(
    String url,
    List<String> replicas,
    String pipeline,
    Predicate<TableName> included,
    Set<String> acceptedRisks,
    Path spillDirectory,
    OptionalInt maxConnections,
    Gates gates,
    ExclusionCheck exclusionCheck,
    Patterns patterns,
    Supplier<MarkKey> markKey,
    Consumer<Blob.Piece> blobs) {

  /**
   * Which tables are captured, for a source that must decide while no node runs. A {@code *} stands
   * for any run of characters in {@code schema.table}.
   */
  public record Patterns(List<String> include, List<String> exclude) {}

  public SourceOptions with(Gates others, Supplier<MarkKey> key, Consumer<Blob.Piece> pieces) {
    return new SourceOptions(
        url,
        replicas,
        pipeline,
        included,
        acceptedRisks,
        spillDirectory,
        maxConnections,
        others,
        exclusionCheck,
        patterns,
        key,
        pieces);
  }

  /** Leaves out the URL, which may hold a password. */
  @Override
  public String toString() {
    return "SourceOptions[" + pipeline + "]";
  }
}

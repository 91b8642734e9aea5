package dev.tidemark.verify;

import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.table.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Notes the blobs of the rows that are read from the source, as Kafka must have those too. */
public final class BlobAudit implements Consumer<Blob.Piece> {
  private final Map<TableName, Set<Blob>> seen = new HashMap<>();

  @Override
  public synchronized void accept(Blob.Piece piece) {
    seen.computeIfAbsent(piece.table(), _ -> new HashSet<>()).add(piece.blob());
  }

  /** {@code missing} gives those of some blobs that Kafka lacks. */
  public synchronized List<Finding> amend(
      List<Finding> findings, UnaryOperator<Set<Blob>> missing) {
    Set<Blob> all = new HashSet<>();
    seen.values().forEach(all::addAll);
    Set<Blob> lacking = missing.apply(all);
    return findings.stream()
        .map(finding ->
            finding instanceof Finding.Exact exact
                    && !exact.byDigest()
                    && !Collections.disjoint(seen.getOrDefault(exact.table(), Set.of()), lacking)
                ? new Finding.Differs(
                    exact.table(),
                    0,
                    0,
                    List.of(),
                    List.of("the topic of blobs lacks one of its values; run tidemark resnapshot"))
                : finding)
        .toList();
  }
}

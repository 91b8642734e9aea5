package dev.tidemark.source.postgres.log;

import dev.tidemark.model.mark.Token;
import dev.tidemark.source.postgres.catalog.Definition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What the log has said of a table since its gate began to refuse rows, and in which transactions.
 * It is the gate's memo, so it outlasts a relay. See {@link Regrants}.
 *
 * @param closedBy zero if no transaction in the log has closed it
 * @param alteredBy the last that has changed more than its grants; zero if none has
 * @param definition as that one has left it, or else as it was closed beside an uncommitted {@code
 *     GRANT}; null if it was dropped, withdrawn or not described
 * @param rights the last word on each: a column's by its number, and the {@link #SCHEMA}'s
 * @param look null unless a query has found it closed, of which the log shows nothing
 */
record ClosedTable(
    long closedBy,
    long alteredBy,
    @Nullable Definition definition,
    SortedMap<Integer, Right> rights,
    @Nullable Look look) {
  static final int SCHEMA = 0;

  /** That transaction has given it, or has found it missing. To find it there proves nothing. */
  record Right(boolean held, long txid) {}

  /**
   * @param pos above all commits that the query saw
   * @param roles those whose rights Tidemark's role had by then, with zero for {@code PUBLIC}
   */
  record Look(long pos, Set<Long> roles) {}

  static ClosedTable closedBy(long txid) {
    return new ClosedTable(txid, 0, null, new TreeMap<>(), null);
  }

  /** As a query has found it, which stands in for the transaction that would have closed it. */
  static ClosedTable found(Definition table, Set<String> denied, Set<Integer> lacking, Look look) {
    return new ClosedTable(0, 0, null, new TreeMap<>(), look)
        .describedAs(table, denied)
        .withRights(lacking, false, 0);
  }

  static ClosedTable parse(String text) {
    return text.isEmpty()
        ? closedBy(0)
        : Definition.JSON.readValue(
            new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text))),
            ClosedTable.class);
  }

  /** It is compressed, as one record of the catalog may hold many, each of a wide table. */
  String text() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Definition.JSON.writeValue(new DeflaterOutputStream(bytes), this);
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  ClosedTable alteredTo(@Nullable Definition now, Set<String> denied, long txid) {
    return new ClosedTable(closedBy, txid, null, rights, look).describedAs(now, denied);
  }

  /** No value of a {@code denied} column is kept, be it a default or an enum's label. */
  ClosedTable describedAs(@Nullable Definition now, Set<String> denied) {
    Definition kept =
        now == null
            ? null
            : now.inUsableSchema(one -> one.restated(false, !denied.contains(one.name())));
    return new ClosedTable(closedBy, alteredBy, kept, rights, look);
  }

  ClosedTable withRights(Set<Integer> changed, boolean held, long txid) {
    SortedMap<Integer, Right> all = new TreeMap<>(rights);
    changed.forEach(right -> all.put(right, new Right(held, txid)));
    return new ClosedTable(closedBy, alteredBy, definition, all, look);
  }

  boolean wasClosedAfter(Token snapshot) {
    return !snapshot.sees(closedBy);
  }

  /** The look that found it closed, if that came after this position of the log. */
  @Nullable Look lookAfter(long pos) {
    return look != null && pos <= look.pos ? look : null;
  }

  boolean wasAlteredAfter(Token snapshot) {
    return !snapshot.sees(alteredBy);
  }

  /** Empty if the snapshot has seen the last word on that right. */
  Optional<Boolean> holdsAfter(Token snapshot, int right) {
    return Optional.ofNullable(rights.get(right))
        .filter(last -> !snapshot.sees(last.txid))
        .map(Right::held);
  }

  boolean hasLost(int right) {
    Right last = rights.get(right);
    return last != null && !last.held;
  }
}

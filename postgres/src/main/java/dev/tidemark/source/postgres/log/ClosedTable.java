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
 * @param definition as that one has left it; null if it was dropped, withdrawn or not described
 * @param rights the last word on each: a column's by its number, and the {@link #SCHEMA}'s
 */
record ClosedTable(
    long closedBy,
    long alteredBy,
    @Nullable Definition definition,
    SortedMap<Integer, Right> rights) {
  static final int SCHEMA = 0;

  /** That transaction has given it, or has found it missing. To find it there proves nothing. */
  record Right(boolean held, long txid) {}

  static ClosedTable closedBy(long txid) {
    return new ClosedTable(txid, 0, null, new TreeMap<>());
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

  /** No value of a {@code denied} column is kept, be it a default or an enum's label. */
  ClosedTable alteredTo(@Nullable Definition now, Set<String> denied, long txid) {
    Definition kept =
        now == null
            ? null
            : now.inUsableSchema(one -> one.restated(false, !denied.contains(one.name())));
    return new ClosedTable(closedBy, txid, kept, rights);
  }

  ClosedTable withRights(Set<Integer> changed, boolean held, long txid) {
    SortedMap<Integer, Right> all = new TreeMap<>(rights);
    changed.forEach(right -> all.put(right, new Right(held, txid)));
    return new ClosedTable(closedBy, alteredBy, definition, all);
  }

  /** Whether it knows of all that this snapshot has missed. An open gate keeps nothing. */
  boolean hasAllAfter(Token snapshot) {
    return snapshot.sees(closedBy);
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

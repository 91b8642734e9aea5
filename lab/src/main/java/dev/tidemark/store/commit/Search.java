package dev.tidemark.store.commit;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.rows.Copies;
import dev.tidemark.store.rows.KeyRange;
import dev.tidemark.store.rows.Table;
import dev.tidemark.store.rows.Values;
import dev.tidemark.store.rows.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Finds the rows that an update or delete applies to. */
final class Search {
  private record Term(
      int column, ColumnType type, Condition.Comparison kind, @Nullable Slice value) {
    boolean matches(Slice image) {
      Slice cell = Image.cell(image, column);
      if (kind == Condition.Comparison.SAME) {
        return Objects.equals(cell, value);
      }
      return cell != null
          && value != null
          && (Values.ordered(type, cell).compareTo(Values.ordered(type, value)) < 0)
              == (kind == Condition.Comparison.BELOW);
    }
  }

  private final OwnRows own;
  private final Table table;
  private final List<Term> terms = new ArrayList<>();
  private final Map<Integer, Term> same = new HashMap<>();
  private final List<Copies> found = new ArrayList<>();
  private long wanted;
  private long foundBytes;

  Search(OwnRows own, List<Condition> where, long limit) {
    this.own = own;
    table = own.table();
    wanted = limit;
    for (Condition condition : where) {
      ColumnType type = table.column(condition.column()).type();
      if (type == ColumnType.JSON && condition.comparison() != Condition.Comparison.SAME) {
        throw StoreException.invalid("JSON values have no order");
      }
      Slice value = condition.value() == null ? null : Values.checked(type, condition.value());
      Term term = new Term(condition.column(), type, condition.comparison(), value);
      terms.add(term);
      if (term.kind == Condition.Comparison.SAME) {
        same.put(term.column, term);
      }
    }
  }

  List<Copies> run(Transactions transactions) {
    if (table.keyed()
        ? same.keySet().containsAll(table.spec().key())
        : same.size() == table.spec().columns().size()) {
      Copies copies = own.at(table.primaryKey(knownValues()));
      offer(copies.count(), copies.image());
    } else {
      own.added().forEach(copies -> offer(copies.count(), copies.image()));
      try (View view = transactions.view()) {
        for (KeyRange range : ranges()) {
          if (wanted > 0) {
            view.scan(table, range, (copies, image) -> offer(copies - own.taken(image), image));
          }
        }
      }
    }
    return found;
  }

  private boolean offer(long copies, Slice image) {
    if (copies > 0 && wanted > 0 && matches(image)) {
      long count = Math.min(copies, wanted);
      found.add(new Copies(count, Slice.of(image.toArray())));
      wanted -= count;
      foundBytes += image.length() + Long.BYTES;
      Execution.checkSize(foundBytes);
    }
    return wanted > 0;
  }

  private boolean matches(Slice image) {
    for (Term term : terms) {
      if (!term.matches(image)) {
        return false;
      }
    }
    return true;
  }

  private Slice knownValues() {
    ByteWriter out = new ByteWriter(64);
    int kept = 0;
    for (int column = 0; column < table.spec().columns().size(); column++) {
      Term term = same.get(column);
      Slice value = term == null ? null : term.value;
      out.writeSized(value);
      kept = value == null ? kept : out.length();
    }
    return new Slice(out.array(), 0, kept);
  }

  /** The stretches of the most helpful index that can hold a match. */
  private List<KeyRange> ranges() {
    int best = 0;
    for (int index = 1; index < table.indexes().size(); index++) {
      best = usefulness(index) > usefulness(best) ? index : best;
    }
    ByteWriter prefix = table.prefix(best);
    for (int column : table.indexes().get(best)) {
      Term term = same.get(column);
      if (term == null) {
        return List.of(bounded(prefix, column));
      }
      Values.writeOrdered(prefix, term.type, term.value);
    }
    // Ties are in hash order. Starting anywhere keeps writers apart, and off the deleted entries.
    KeyRange tie = KeyRange.under(prefix);
    prefix.writeLong(ThreadLocalRandom.current().nextLong());
    return List.of(tie.withFrom(prefix.toArray()), tie.withTo(prefix.toArray()));
  }

  private int usefulness(int index) {
    int points = 0;
    for (int column : table.indexes().get(index)) {
      if (!same.containsKey(column)) {
        return points + (terms.stream().anyMatch(term -> term.column == column) ? 1 : 0);
      }
      points += 2;
    }
    return points;
  }

  private KeyRange bounded(ByteWriter prefix, int column) {
    KeyRange range = KeyRange.under(prefix);
    int length = prefix.length();
    for (Term term : terms) {
      if (term.column == column) {
        Values.writeOrdered(prefix, term.type, term.value);
        range =
            term.kind == Condition.Comparison.BELOW
                ? range.withTo(prefix.toArray())
                : range.withFrom(prefix.toArray());
        prefix.setLength(length);
      }
    }
    return range;
  }
}

package dev.tidemark.model.table;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Conversion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a change of columns does to each row that consumers hold: it drops, then renames all at
 * once, then adds. See journal/evolve.md.
 *
 * @param drop also has each column whose values do not fit its new type, and so become NULL
 * @param rename gives a column its own name if it keeps its values in another place or type
 * @param add the source's text for each new column that is not NULL
 */
public record Alteration(List<String> drop, Map<String, String> rename, Map<String, String> add) {
  /** Of a new column with no value, which changes no row. */
  public static final Alteration NONE = new Alteration(List.of(), Map.of(), Map.of());

  public Alteration {
    drop = List.copyOf(drop);
    rename = Collections.unmodifiableMap(new LinkedHashMap<>(rename));
    add = Collections.unmodifiableMap(new LinkedHashMap<>(add));
  }

  /**
   * Columns are matched by their ids. Empty unless both shapes are of one table with one key, and
   * the config has neither left a column out nor let one in.
   *
   * @param added a new column that is not among these is taken to be NULL
   */
  public static Optional<Alteration> between(Shape old, Shape next, List<Shape.Added> added) {
    List<String> drop = new ArrayList<>();
    Map<String, String> rename = new LinkedHashMap<>();
    for (Column was : old.columns()) {
      Column now = next.withId(was.id()).filter(column -> column.admits(was)).orElse(null);
      if (now == null) {
        drop.add(was.name());
      } else if (!now.name().equals(was.name())) {
        rename.put(was.name(), now.name());
      }
    }

    Map<String, String> add = new LinkedHashMap<>();
    for (Shape.Added column : added) {
      if (column.initial() != null && old.placeOf(column.id()) < 0) {
        next.withId(column.id()).ifPresent(now -> add.put(now.name(), column.initial()));
      }
    }

    boolean sameKey =
        old.ids(old.key()).equals(next.ids(next.key()))
            && old.key().stream().map(old.names()::get).noneMatch(drop::contains);
    return sameKey && isLater(next, old)
        ? Optional.of(new Alteration(drop, rename, add))
        : Optional.empty();
  }

  /**
   * Columns are matched by their names, as where another table or another key column has taken one.
   * That is a guess, so a repair must follow. Empty unless the keys' columns are alike, and the
   * config leaves the same ones out.
   */
  public static Optional<Alteration> byNames(Shape old, Shape next) {
    List<String> names = next.names();
    List<String> kept = old.names().stream().filter(names::contains).toList();
    List<String> drop = new ArrayList<>();
    Map<String, String> moved = new LinkedHashMap<>();
    for (Column was : old.columns()) {
      int place = names.indexOf(was.name());
      if (place < 0 || !next.columns().get(place).admits(was)) {
        drop.add(was.name());
      } else if (place != kept.indexOf(was.name())) {
        moved.put(was.name(), was.name());
      }
    }

    List<String> key = old.key().stream().map(old.names()::get).toList();
    boolean alike =
        key.equals(next.key().stream().map(names::get).toList())
            && Collections.disjoint(key, drop)
            && next.name().equals(old.name())
            && Set.copyOf(next.omitted()).equals(Set.copyOf(old.omitted()));
    return alike ? Optional.of(new Alteration(drop, moved, Map.of())) : Optional.empty();
  }

  /**
   * With the values left in each retyped column that has kept its name. Empty unless each is a
   * finer decimal now. Their text is no longer the source's, so a repair must follow.
   */
  public Optional<Alteration> keepingRetyped(Shape old, Shape next) {
    List<String> dropped = new ArrayList<>(drop);
    Map<String, String> renamed = new LinkedHashMap<>(rename);
    for (Column was : old.columns()) {
      int place = next.names().indexOf(was.name());
      boolean stays =
          place >= 0 && (next.relation() != old.relation() || next.placeOf(was.id()) == place);
      if (stays && dropped.remove(was.name())) {
        if (!next.columns().get(place).hasScaleFor(was)) {
          return Optional.empty();
        }
        renamed.put(was.name(), was.name());
      }
    }
    return Optional.of(new Alteration(dropped, renamed, add));
  }

  public boolean isEmpty() {
    return equals(NONE);
  }

  /** A new name alone leaves each row's image as it is. */
  public boolean changesImages() {
    return !drop.isEmpty()
        || !add.isEmpty()
        || rename.entrySet().stream().anyMatch(names -> names.getKey().equals(names.getValue()));
  }

  /** Turns an image with the columns {@code from} into one with the columns {@code to}. */
  public Conversion conversion(List<String> from, List<String> to) {
    List<@Nullable String> renamed = new ArrayList<>();
    from.forEach(name -> renamed.add(drop.contains(name) ? null : rename.getOrDefault(name, name)));
    return new Conversion(
        to.stream()
            .map(name ->
                add.containsKey(name)
                    ? new Conversion.Source(-1, Slice.utf8(add.get(name)))
                    : new Conversion.Source(renamed.indexOf(name), null))
            .toList());
  }

  /** Whether {@code next} is the same table, with some of its columns and then only new ones. */
  private static boolean isLater(Shape next, Shape old) {
    List<Integer> ids = next.ids();
    List<Integer> kept = old.ids().stream().filter(ids::contains).toList();
    boolean lostOne = kept.size() < old.columns().size();
    return next.relation() == old.relation()
        && next.name().equals(old.name())
        && !old.ids().contains(0)
        && ids.subList(0, kept.size()).equals(kept)
        && next.omitted().containsAll(old.omitted())
        && (!lostOne || old.omitted().containsAll(next.omitted()));
  }
}

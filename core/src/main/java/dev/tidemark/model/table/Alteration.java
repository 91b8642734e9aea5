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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a change of columns does to each row that consumers hold: it drops, then renames all at
 * once, then adds. See journal/evolve.md.
 *
 * @param rename gives a column its own name if it keeps its values in another place or type, or if
 *     it is new and a sink may have the values of an earlier one under that name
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
   * the config has neither left a column out nor let one in. A column of another type keeps its
   * values, so a repair must follow that.
   *
   * @param added a new column that is not among these is taken to be NULL
   */
  public static Optional<Alteration> between(Shape old, Shape next, List<Shape.Added> added) {
    List<String> drop = new ArrayList<>();
    Map<String, String> rename = new LinkedHashMap<>();
    for (Column was : old.columns()) {
      Column now = next.withId(was.id()).orElse(null);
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

    boolean sameKey = old.ids(old.key()).equals(next.ids(next.key())) && admitsKeys(old, next);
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
    List<String> key = old.key().stream().map(old.names()::get).toList();
    boolean alike =
        key.equals(next.key().stream().map(next.names()::get).toList())
            && admitsKeys(old, next)
            && next.name().equals(old.name())
            && Set.copyOf(next.omitted()).equals(Set.copyOf(old.omitted()));
    return alike ? Optional.of(unannounced(old, next)) : Optional.empty();
  }

  /**
   * What a change is to a consumer that is not told of it: each name keeps its values, and a new
   * one has none.
   */
  public static Alteration unannounced(Shape old, Shape next) {
    List<String> names = next.names();
    List<String> kept = old.names().stream().filter(names::contains).toList();
    Map<String, String> moved = new LinkedHashMap<>();
    kept.stream()
        .filter(name -> names.indexOf(name) != kept.indexOf(name))
        .forEach(name -> moved.put(name, name));
    return new Alteration(
        old.names().stream().filter(name -> !names.contains(name)).toList(), moved, Map.of());
  }

  /**
   * Each column of {@code old} whose values stay though its type may not have them, with what it is
   * now.
   */
  public Map<Column, Column> retyped(Shape old, Shape next) {
    List<String> names = next.names();
    Map<Column, Column> retyped = new LinkedHashMap<>();
    for (Column was : old.columns()) {
      int place = names.indexOf(rename.getOrDefault(was.name(), was.name()));
      if (place >= 0 && !drop.contains(was.name()) && !next.columns().get(place).admits(was)) {
        retyped.put(was, next.columns().get(place));
      }
    }
    return retyped;
  }

  /** For a format whose records must be read by the types that they were written with. */
  public Alteration notingRetyped(Shape old, Shape next) {
    Map<String, String> renamed = new LinkedHashMap<>(rename);
    retyped(old, next).forEach((was, now) -> renamed.put(was.name(), now.name()));
    return new Alteration(drop, renamed, add);
  }

  /** For new columns under whose names a sink may have values already. */
  public Alteration notingReused(List<String> names) {
    Map<String, String> renamed = new LinkedHashMap<>(rename);
    names.forEach(name -> renamed.put(name, name));
    return new Alteration(drop, renamed, add);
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

  /** For keys of as many columns. */
  private static boolean admitsKeys(Shape old, Shape next) {
    return IntStream.range(0, old.key().size())
        .allMatch(at ->
            next.columns().get(next.key().get(at)).admits(old.columns().get(old.key().get(at))));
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

package dev.tidemark.client;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A row that cannot be changed: an array of cells, with names that it shares with other rows. */
final class RowMap extends AbstractMap<String, Object> {
  /** The columns' names, in order. */
  static final class Names {
    private final String[] names;
    private final Map<String, Integer> places = new HashMap<>();

    /**
     * @throws IllegalArgumentException if a name comes twice
     */
    Names(List<String> names) {
      this.names = names.toArray(String[]::new);
      for (String name : names) {
        if (places.put(name, places.size()) != null) {
          throw new IllegalArgumentException("two columns have one name");
        }
      }
    }
  }

  private final Names names;
  private final @Nullable Object[] cells;

  /** {@code cells} has one for each name, which is null for NULL. It is not copied. */
  RowMap(Names names, @Nullable Object[] cells) {
    this.names = names;
    this.cells = cells;
  }

  @Override
  public @Nullable Object get(@Nullable Object name) {
    Integer place = names.places.get(name);
    return place == null ? null : cells[place];
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return get(name) != null;
  }

  @Override
  public Set<Entry<String, Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        int size = 0;
        for (Object cell : cells) {
          size += cell == null ? 0 : 1;
        }
        return size;
      }

      @Override
      public Iterator<Entry<String, Object>> iterator() {
        return new Entries();
      }
    };
  }

  private final class Entries implements Iterator<Entry<String, Object>> {
    private int next;

    @Override
    public boolean hasNext() {
      while (next < cells.length && cells[next] == null) {
        next++;
      }
      return next < cells.length;
    }

    @Override
    public Entry<String, Object> next() {
      Object cell = hasNext() ? cells[next] : null;
      if (cell == null) {
        throw new NoSuchElementException();
      }
      return new SimpleImmutableEntry<>(names.names[next++], cell);
    }
  }
}

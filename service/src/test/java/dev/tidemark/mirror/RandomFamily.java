package dev.tidemark.mirror;

import static dev.tidemark.client.Change.Origin.DROPPED;
import static dev.tidemark.client.Change.Origin.RECOPY;
import static dev.tidemark.client.TablePosition.State.LIVE;
import static dev.tidemark.client.TablePosition.State.RETIRED;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * A partitioned table {@code t} with random migrations, drops and restores, which it feeds to a
 * mirror. Each partition has one row, whose column {@code k} numbers the partition. Every other
 * value is {@link #valueOf} that number and the root's own number for the column.
 */
final class RandomFamily {
  /** Few, so that they pass from one column to another. */
  private static final List<String> NAMES = List.of("a", "b", "c", "d");

  /** A table that is, or was, a partition. */
  static final class Leaf {
    final int number;

    /** The root's numbers for the columns in which its row has a value. */
    final Set<Integer> filled = new HashSet<>();

    private int relation;
    private boolean wasDropped;
    private Schema schema;

    private Leaf(int number) {
      this.number = number;
    }
  }

  /** The root's present columns, by its number for each. */
  final Map<Integer, String> columns = new LinkedHashMap<>(Map.of(1, "a"));

  final List<Leaf> attached = new ArrayList<>();
  final List<Leaf> dropped = new ArrayList<>();
  final List<String> steps = new ArrayList<>();

  private final List<Leaf> detached = new ArrayList<>();
  private final Random random;
  private final FedMirror mirror;
  private int numbers = 1;

  RandomFamily(Random random, FedMirror mirror) {
    this.random = random;
    this.mirror = mirror;
    columns.put(++numbers, "b");
    attach(new Leaf(++numbers));
  }

  static long valueOf(int leaf, int column) {
    return leaf * 1000L + column;
  }

  void step() {
    int kind = random.nextInt(20);
    // Each is a transaction of its own.
    mirror.passTime();
    if (kind < 5) {
      attach(new Leaf(++numbers));
    } else if (kind < 9 && attached.size() > 1) {
      drop(takeFrom(attached));
    } else if (kind == 9 && attached.size() > 1 && !attached.getLast().wasDropped) {
      // One that was kept before may stay under the root, as one does that is kept at its detach.
      Leaf leaf = attached.removeLast();
      steps.add("detach " + leaf.number);
      detached.add(leaf);
      mirror.detach(leaf.schema, "t");
    } else if (kind == 10 && !detached.isEmpty()) {
      drop(takeFrom(detached));
    } else if (kind == 11 && !dropped.isEmpty()) {
      attach(takeFrom(dropped));
    } else if (kind == 12 && detached.isEmpty()) {
      restoreFromADump();
    } else if (kind > 12) {
      migrate();
    }
  }

  /** A new partition, or one whose drop a failover or a restore has undone. */
  private void attach(Leaf leaf) {
    steps.add("attach " + leaf.number);
    if (leaf.schema == null
        || new TableId("", leaf.schema.identity(), null).epoch() != mirror.epoch) {
      leaf.relation = ++numbers;
    }
    leaf.filled.clear();
    leaf.filled.addAll(columns.keySet());
    attached.add(leaf);
    copy(leaf);
  }

  private void copy(Leaf leaf) {
    describe(leaf);
    Map<String, Object> row = new HashMap<>(Map.of("k", (long) leaf.number));
    leaf.filled.forEach(column -> row.put(columns.get(column), valueOf(leaf.number, column)));
    mirror.row(leaf.schema, 0, 1, row);
  }

  private void drop(Leaf leaf) {
    steps.add("drop " + leaf.number);
    mirror.truncate(leaf.schema, 0, DROPPED);
    mirror.stands(leaf.schema, RETIRED, "t");
    leaf.wasDropped = true;
    dropped.add(leaf);
  }

  private void restoreFromADump() {
    steps.add("restore");
    mirror.epoch++;
    for (Leaf leaf : attached) {
      mirror.truncate(leaf.schema, 0, RECOPY);
      leaf.relation = ++numbers;
      copy(leaf);
    }
  }

  /** One or two changes of the root's columns. */
  private void migrate() {
    Map<Integer, String> before = new LinkedHashMap<>(columns);
    for (int left = 1 + random.nextInt(2); left > 0; left--) {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      int column = List.copyOf(columns.keySet()).get(random.nextInt(columns.size()));
      if (!columns.containsValue(name) && random.nextBoolean()) {
        columns.put(++numbers, name);
      } else if (columns.size() > 1 && random.nextInt(3) == 0) {
        columns.remove(column);
      } else {
        String former = columns.get(column);
        columns.replaceAll((_, other) -> other.equals(name) ? former : other);
        columns.put(column, name);
      }
    }
    steps.add("columns " + columns);
    List<String> drop = new ArrayList<>();
    Map<String, String> rename = new HashMap<>();
    before.forEach((column, name) -> {
      if (!columns.containsKey(column)) {
        drop.add(name);
      } else if (!columns.get(column).equals(name)) {
        rename.put(name, columns.get(column));
      }
    });
    for (Leaf leaf : attached) {
      leaf.filled.retainAll(columns.keySet());
      describe(leaf);
      if (!drop.isEmpty() || !rename.isEmpty()) {
        mirror.alter(leaf.schema, 0, new Alteration(drop, rename, Map.of()));
      }
    }
  }

  /** Its ids differ from those of the other partitions. */
  private void describe(Leaf leaf) {
    List<String> all = new ArrayList<>(List.of(leaf.relation + " k integer"));
    columns.forEach((column, name) -> all.add((leaf.relation + column) + " " + name + " integer"));
    String identity = leaf.relation + (mirror.epoch == 1 ? "" : "@" + mirror.epoch);
    String name = "p" + leaf.number + "#" + identity;
    leaf.schema = mirror.fromNow(FedMirror.schema(name, 1, List.of(), all.toArray(String[]::new)));
    mirror.stands(leaf.schema, LIVE, "t");
  }

  private Leaf takeFrom(List<Leaf> leaves) {
    return leaves.remove(random.nextInt(leaves.size()));
  }
}

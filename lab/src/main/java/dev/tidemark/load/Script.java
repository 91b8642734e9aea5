package dev.tidemark.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** One writer's endless sequence of transactions. It depends on nothing but the seed. */
final class Script {
  /** Sizes are even from one to this, so the mean is ten. */
  private static final int MOST_WRITES = 19;

  private final List<Stripe> stripes;
  private final double[] weightsUpTo;
  private final SplittableRandom random;
  private final Rows rows;

  private Script(List<Stripe> stripes, long seed, int writer) {
    this.stripes = stripes;
    weightsUpTo = stripes.stream().mapToDouble(Stripe::weight).toArray();
    Arrays.parallelPrefix(weightsUpTo, Double::sum);
    random = new SplittableRandom(RowBuilder.mix(RowBuilder.mix(seed) + writer));
    rows = new Rows(seed);
  }

  /**
   * Shares the tables out. All writers have a stripe of each busy table, so that its commits
   * overlap. Any other table has one writer, which keeps each connection's statements few. Writers
   * that would be left with nothing are dropped.
   */
  static List<Script> deal(List<Table> tables, int writers, long seed, long firstFreshId) {
    double total = tables.stream().mapToDouble(Table::weight).sum();
    List<List<Stripe>> hands = new ArrayList<>();
    for (int writer = 0; writer < writers; writer++) {
      hands.add(new ArrayList<>());
    }
    double[] held = new double[writers];
    for (Table table :
        tables.stream().sorted(Comparator.comparingDouble(Table::weight).reversed()).toList()) {
      boolean divisible = table.layout().indexed() && !table.layout().crowded();
      if (divisible && table.weight() * writers * 4 > total) {
        for (int writer = 0; writer < writers; writer++) {
          hands.get(writer).add(new Stripe(table, writer, writers, firstFreshId));
        }
      } else if (table.weight() > 0) {
        int lightest = 0;
        for (int writer = 1; writer < writers; writer++) {
          lightest = held[writer] < held[lightest] ? writer : lightest;
        }
        held[lightest] += table.weight();
        hands.get(lightest).add(new Stripe(table, 0, 1, firstFreshId));
      }
    }
    List<Script> scripts = new ArrayList<>();
    for (List<Stripe> hand : hands) {
      if (!hand.isEmpty()) {
        scripts.add(new Script(hand, seed, scripts.size()));
      }
    }
    return scripts;
  }

  double weight() {
    return weightsUpTo[weightsUpTo.length - 1];
  }

  List<Write> next() {
    int size = 1 + random.nextInt(MOST_WRITES);
    List<Write> writes = new ArrayList<>(size);
    while (writes.size() < size) {
      int found = Arrays.binarySearch(weightsUpTo, random.nextDouble(weight()));
      writes.add(stripes.get(found < 0 ? -found - 1 : found).next(random, rows));
    }
    return writes;
  }
}

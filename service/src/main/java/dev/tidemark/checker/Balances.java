package dev.tidemark.checker;

import java.util.Map;
import java.util.TreeMap;

/** Sums of rows for each table, which add up across the parts of an {@link Audit}. */
final class Balances {
  private final Map<String, Balance> tables = new TreeMap<>();

  /** {@code surplus} is the output's sum of identities less the source's. */
  record Balance(long sourceRows, long outputRows, long surplus) {
    Balance plus(Balance other) {
      return new Balance(
          sourceRows + other.sourceRows, outputRows + other.outputRows, surplus + other.surplus);
    }
  }

  void addSource(String table, long rows, long identities) {
    add(table, new Balance(rows, 0, -identities));
  }

  void addOutput(String table, long rows, long identities) {
    add(table, new Balance(0, rows, identities));
  }

  synchronized void add(String table, Balance balance) {
    tables.merge(table, balance, Balance::plus);
  }

  synchronized Map<String, Balance> tables() {
    return new TreeMap<>(tables);
  }
}

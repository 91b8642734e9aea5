package dev.tidemark.checker.evidence;

import java.util.Map;
import java.util.TreeMap;

/** Sums of rows for each table, which add up across the parts of an {@code Audit}. */
public final class Balances {
  private final Map<String, Balance> tables = new TreeMap<>();

  /** {@code surplus} is the output's sum of identities less the source's. */
  public record Balance(long sourceRows, long outputRows, long surplus) {
    Balance plus(Balance other) {
      return new Balance(
          sourceRows + other.sourceRows, outputRows + other.outputRows, surplus + other.surplus);
    }
  }

  public void addSource(String table, long rows, long identities) {
    add(table, new Balance(rows, 0, -identities));
  }

  public void addOutput(String table, long rows, long identities) {
    add(table, new Balance(0, rows, identities));
  }

  public synchronized void add(String table, Balance balance) {
    tables.merge(table, balance, Balance::plus);
  }

  public synchronized Map<String, Balance> tables() {
    return new TreeMap<>(tables);
  }
}

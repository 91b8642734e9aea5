package dev.tidemark.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records of the schemas topic, without those that a successor has told again. One owner may tell
 * equal ones, as a transaction can drop a column, add a namesake and drop that too.
 */
final class Retellings<T> {
  final List<T> records = new ArrayList<>();
  private final Map<Map.Entry<SimulatedShardLog, T>, Integer> times = new HashMap<>();

  void add(SimulatedShardLog owner, T record) {
    if (times.merge(Map.entry(owner, record), 1, Integer::sum)
        > Collections.frequency(records, record)) {
      records.add(record);
    }
  }
}

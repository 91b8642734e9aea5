package dev.tidemark.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A simulated Kafka partition. */
final class Partition<T> {
  private final List<T> records = new ArrayList<>();
  private long start;

  long append(T record) {
    records.add(record);
    return end() - 1;
  }

  long start() {
    return start;
  }

  long end() {
    return records.size();
  }

  Optional<T> get(long offset) {
    return offset < start || offset >= end()
        ? Optional.empty()
        : Optional.of(records.get((int) offset));
  }

  void trim(long offset) {
    start = Math.max(start, Math.min(offset, end()));
  }

  /** As when the topic is deleted and made again. */
  void recreate() {
    records.clear();
    start = 0;
  }
}

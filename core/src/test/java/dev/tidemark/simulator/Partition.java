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

  /** As after an unclean election. Returns what is lost. */
  List<T> goBackTo(long offset) {
    List<T> end = records.subList((int) Math.max(start, offset), records.size());
    List<T> lost = List.copyOf(end);
    end.clear();
    return lost;
  }

  /** Returns what puts it back to where it is now. */
  Runnable backUp() {
    List<T> saved = List.copyOf(records);
    long savedStart = start;
    return () -> {
      records.clear();
      records.addAll(saved);
      start = savedStart;
    };
  }

  /** As when the topic is deleted and made again. */
  void recreate() {
    records.clear();
    start = 0;
  }
}

package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Alteration;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Lane;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the schemas topic has told a lane's consumers. They alter their rows by the columns' names,
 * with none of the merger's code.
 */
final class Alterations {
  /** {@code alteration} is null if the columns were only described. */
  private record Told(long seq, long pos, List<String> names, Alteration alteration) {}

  private final Retellings<Told> tellings = new Retellings<>();
  private final List<Told> told = tellings.records;

  void add(SimulatedShardLog owner, Lane lane, long seq, long pos) {
    Settings settings = lane.capture().settings();
    Alteration alteration = lane.alteration();
    require(
        alteration == null
            || !settings.updatesSinks()
            || (alteration.add().isEmpty()
                && alteration.rename().entrySet().stream()
                    .allMatch(one -> one.getKey().equals(one.getValue()))
                && Collections.disjoint(alteration.drop(), lane.capture().shape().names())),
        "no record tells a sink of %s",
        alteration);
    tellings.add(owner, new Told(seq, pos, lane.capture().shape().names(), lane.alteration()));
  }

  boolean hasAt(long seq, Alteration alteration) {
    return told.stream().anyMatch(one -> one.seq == seq && alteration.equals(one.alteration));
  }

  /** Applies those that the consumer has yet to, up to this record and position. */
  void applyTo(Oracle.Mirror consumer, long seq, long pos) {
    for (int index = consumer.toldRecords; index < told.size(); index++) {
      Told next = told.get(index);
      if (next.alteration != null) {
        if (next.seq > seq || (next.seq == seq && next.pos > pos)) {
          return;
        }
        alter(consumer.counts, told.get(index - 1).names, next);
        alter(consumer.emptied, told.get(index - 1).names, next);
        consumer.isAltered = true;
      }
      consumer.toldRecords = index + 1;
    }
  }

  private static void alter(Map<Slice, Long> counts, List<String> names, Told by) {
    Map<Slice, Long> altered = new TreeMap<>();
    counts.forEach((image, count) -> {
      Map<String, String> row = new HashMap<>();
      List<String> values = Image.values(image, names.size());
      for (int place = 0; place < names.size(); place++) {
        String name = names.get(place);
        if (!by.alteration.drop().contains(name)) {
          row.put(by.alteration.rename().getOrDefault(name, name), values.get(place));
        }
      }
      row.putAll(by.alteration.add());
      altered.merge(Image.of(by.names.stream().map(row::get).toList()), count, Long::sum);
    });
    counts.clear();
    counts.putAll(altered);
  }
}

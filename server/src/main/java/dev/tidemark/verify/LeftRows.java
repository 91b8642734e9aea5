package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.debezium.Sides;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that one name's earlier lanes have left in a partition of a debezium topic. Only a table
 * that is gone has kept rows. If it has come back, they are a second copy of its own.
 */
final class LeftRows {
  private final List<LaneProgress> lanes;

  /** The places among those of the lanes whose table came back, and was copied afresh. */
  private final List<Integer> returned;

  /** What the keyless records add, in stretches that begin at these seqs. */
  private final NavigableMap<Long, LongSummaryStatistics> added = new TreeMap<>();

  /** {@code reports} are the last ones, the oldest first, and then that of a live lane. */
  LeftRows(List<LaneProgress> reports) {
    lanes = reports.stream().filter(lane -> lane.relation() != 0 && !lane.disowned()).toList();
    returned = IntStream.range(0, lanes.size()).filter(this::hasReturned).boxed().toList();
    Stream.concat(
            Stream.of(0L),
            lanes.stream().flatMap(one -> Stream.of(one.freshSeq(), one.firstSeq(), one.seq() + 1)))
        .forEach(seq -> added.put(seq, new LongSummaryStatistics()));
  }

  /** Whether a later copy of the same table has taken the place of this record's row. */
  boolean isReplaced(long seq) {
    return returned.stream()
        .map(lanes::get)
        .anyMatch(lane -> lane.firstSeq() <= seq && seq <= lane.seq());
  }

  void accept(TopicReader.Stored record) {
    Slice value = record.value();
    if (record.key() == null && value != null) {
      Optional<Sides> rows = Sides.of(value);
      if (rows.isPresent()) {
        Objects.requireNonNull(added.floorEntry(record.lastSeq()))
            .getValue()
            .accept(rows.get().rowsAdded());
      } else {
        // A truncate, or a format that begins with one.
        added.replaceAll((_, _) -> new LongSummaryStatistics());
      }
    }
  }

  /** How many keyless rows were replaced, and have no deletes. */
  long doubled() {
    return returned.stream()
        .filter(place -> lanes.get(place + 1).relation() == lanes.get(place).relation())
        .filter(place -> IntStream.range(place + 1, lanes.size()).noneMatch(this::wasEmptied))
        .mapToLong(
            place -> between(lanes.get(place).firstSeq(), lanes.get(place + 1).firstSeq()).getSum())
        .filter(rows -> rows > 0)
        .sum();
  }

  private boolean hasReturned(int place) {
    LaneProgress left = lanes.get(place);
    return left.state() == TableState.RETIRED
        && (left.keepsOnDrop() || left.error() == null)
        && lanes.stream()
            .skip(place + 1)
            .anyMatch(
                later -> later.relation() == left.relation() && later.firstSeq() > left.seq());
  }

  /**
   * A lane gives up rows of its own only on an operator's word that every sink has been emptied.
   */
  private boolean wasEmptied(int place) {
    return between(lanes.get(place - 1).seq() + 1, lanes.get(place).freshSeq()).getMax() > 0;
  }

  private LongSummaryStatistics between(long fromSeq, long toSeq) {
    LongSummaryStatistics all = new LongSummaryStatistics();
    added.subMap(fromSeq, Math.max(fromSeq, toSeq)).values().forEach(all::combine);
    return all;
  }
}

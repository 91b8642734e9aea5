package dev.tidemark.verify;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Carry;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.source.RowSink;
import dev.tidemark.source.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One table's part in a round. */
final class TableAudit implements AutoCloseable {
  private final Capture capture;
  private final SourceRanges source;
  private final TableDifference balance;
  private final @Nullable CompactedAudit compacted;
  private final List<LaneAudit> lanes;
  private final List<String> flaws = new ArrayList<>();
  private long sourceRows;

  private @Nullable String obstacle;

  TableAudit(
      Capture capture,
      List<LaneProgress> start,
      List<FormerShapes> shapes,
      SourceRanges.Plan plan,
      TableDifference balance,
      boolean byDigest,
      @Nullable CompactedAudit compacted) {
    this.capture = capture;
    source = new SourceRanges(capture.shape(), plan);
    this.balance = balance;
    this.compacted = compacted;
    lanes =
        start.stream()
            .map(lane -> new LaneAudit(shapes.get(lane.lane()), lane, balance, byDigest, compacted))
            .toList();
  }

  Placement placement() {
    return capture.placement();
  }

  List<LaneAudit> lanes() {
    return lanes;
  }

  /** As {@link LaneAudit#hasCarry}, for any lane. */
  boolean hasCarry() {
    return lanes.stream().anyMatch(LaneAudit::hasCarry);
  }

  /** What a carry that is found in this round holds for. */
  List<Carry.Basis> basis() {
    return lanes.stream()
        .map(LaneAudit::start)
        .map(lane -> new Carry.Basis(lane.firstSeq(), lane.digest().alterations()))
        .toList();
  }

  /** Empty for a compacted topic, which is not added up. */
  Optional<Carry> provedCarry() {
    Digest sum = lanes.stream().map(LaneAudit::carry).reduce(Digest.EMPTY, Digest::plus);
    return compacted == null ? Optional.of(new Carry(basis(), sum, 0)) : Optional.empty();
  }

  TableDifference balance() {
    return balance;
  }

  long sourceRows() {
    return sourceRows;
  }

  List<String> flaws() {
    return flaws;
  }

  boolean hasUnreadRows() {
    return obstacle == null && !source.isDone();
  }

  /** As {@link SourceRanges#hasUnplacedValue}. */
  boolean hasUnplacedValue() {
    return source.hasUnplacedValue();
  }

  /** Reads under one more snapshot, which it closes. {@code pace} is told of the bytes read. */
  void readSource(Session session, LongConsumer pace) {
    try (TableDifference.Part sum = balance.new Part()) {
      source.readNext(
          session,
          new RowSink() {
            private long aheadBytes;

            @Override
            public void readAhead(int bytes) {
              aheadBytes += bytes;
              pace.accept(bytes);
            }

            @Override
            public void accept(Slice image) {
              sourceRows++;
              if (compacted == null) {
                sum.add(image, -1);
              } else {
                compacted.expect(image);
              }
              pace.accept(Math.max(0, image.length() - aheadBytes));
              aheadBytes = 0;
            }
          });
    }
  }

  /** Call once the settled records are in. */
  void limitToSnapshot() {
    if (obstacle == null && !source.hasUnplacedValue()) {
      lanes.forEach(lane -> lane.limitTo(source));
    }
  }

  /** {@code reached} was committed before the topics' last reading began. */
  void finish(List<LaneProgress> reached, TopicReader topics) {
    if (source.hasUnplacedValue()) {
      obstruct("one of its values has no place in the order of its index");
    }
    if (!continuesIn(reached)) {
      return;
    }
    for (int lane = 0; lane < lanes.size(); lane++) {
      flaws.addAll(lanes.get(lane).finish(reached.get(lane).seq(), topics));
    }
    if (compacted != null) {
      compacted.addTo(balance);
    }
  }

  /** Whether the table is still in the copy and shape that the round began with. */
  boolean continuesIn(List<LaneProgress> now) {
    boolean same = now.size() == lanes.size();
    for (int lane = 0; same && lane < lanes.size(); lane++) {
      LaneProgress start = lanes.get(lane).start();
      same =
          now.get(lane).generation() == start.generation()
              && now.get(lane).layout() == start.layout();
    }
    if (!same) {
      obstruct("it was emptied, altered or copied again while it was being verified");
    }
    return same;
  }

  void obstruct(String reason) {
    obstacle = reason;
  }

  /** Why this round says nothing of the table. */
  Optional<String> obstacle() {
    return Optional.ofNullable(obstacle);
  }

  boolean sawAllBelow(long txid) {
    return source.sawAllBelow(txid);
  }

  List<String> notes() {
    return compacted == null ? List.of() : compacted.notes();
  }

  /** Whether only the digest could settle it. That says nothing of a compacted topic's keys. */
  boolean lacksRecords() {
    return compacted == null
        ? !isExact() && lanes.stream().anyMatch(lane -> lane.replay().broken())
        : isExact() && compacted.hasExpiredKeys();
  }

  boolean isExact() {
    return flaws.isEmpty() && balance.unequalBuckets().isEmpty();
  }

  @Override
  public void close() {
    balance.close();
    Optional.ofNullable(compacted).ifPresent(CompactedAudit::close);
  }
}

package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.Work;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Lane;
import dev.tidemark.output.debezium.KeyedView;
import dev.tidemark.output.encoding.LatestByKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the partitions that have lost one of a lane's keys, in the eyes of a consumer that goes by
 * key. Those are the tables whose own last record of a key is a row, where the partition's last is
 * a delete. Any record that comes after this reading comes after the deletes too.
 */
final class KeyCheckJob implements Job {
  /** Of the filter that keeps most keys that the lane never had out of the sort. */
  private static final int FILTER_BITS = 1 << 25;

  private record KeyRecord(Slice table, Slice key, long offset, boolean removes) {}

  /** A table whose last record of a key is a row, and the rank of that record. */
  private record Holder(Slice table, long rank) {
    static Holder of(Slice bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Holder(requireNonNull(in.readSized()), in.readLong());
    }

    Slice bytes() {
      ByteWriter out = new ByteWriter(table.length() + 16);
      out.writeSized(table);
      out.writeLong(rank);
      return out.slice();
    }
  }

  private final JobContext context;
  private final Work.CheckKeys work;
  private final Placement own;
  private long steps;

  KeyCheckJob(JobContext context, Work.CheckKeys work) {
    this.context = context;
    this.work = work;
    own = context.capture().placement();
  }

  @Override
  public TaskRunner.Step step(long nowMillis) {
    int shard = context.localTask().shard();
    List<LaneProgress> lanes =
        context.ports().progress().shard(shard).map(ShardProgress::lanes).orElse(List.of());
    if (context.ports().progress().pos(shard) < work.pos()
        || lanes.stream()
            .noneMatch(
                lane -> lane.placement().table().equals(own.table()) && lane.seq() >= work.seq())) {
      return TaskRunner.Step.WAITING;
    }
    List<Mark> marks = new ArrayList<>(restatements(lanes));
    marks.add(new Mark.KeysChecked(own.only(shard), context.generation()));
    context.localTask().checkCancelled();
    // In one transaction, so that no gap can take the finding and leave the end of the check.
    context.localTask().marked(context.session().mark(marks.stream().map(Mark::encode).toList()));
    return TaskRunner.Step.IDLE;
  }

  private List<Mark.Restate> restatements(List<LaneProgress> lanes) {
    Siblings siblings = new Siblings(context.session(), context.capture());
    Map<Slice, Placement> family = new HashMap<>();
    siblings
        .among(lanes.stream().map(LaneProgress::placement).toList())
        .forEach(sibling -> family.put(nameOf(sibling), sibling));
    family.put(nameOf(own), own);
    if (family.size() < 2) {
      return List.of();
    }
    Set<Slice> current = namesOf(family.values(), siblings::holdsCurrentRows);
    Set<Slice> doubtful = namesOf(family.values(), siblings::hasNoFormerRoot);
    return losers(family.keySet(), current, doubtful).stream()
        .map(name -> requireNonNull(family.get(name)))
        .map(Mark.Restate::new)
        .toList();
  }

  /**
   * Gives those of the {@code current} tables that have lost a key. Nothing says under which root a
   * {@code doubtful} one began, so it counts as replaced if another has a later row with its key.
   */
  private Set<Slice> losers(Set<Slice> tables, Set<Slice> current, Set<Slice> doubtful) {
    Set<Slice> replaced = new HashSet<>();
    BitSet ownKeys = new BitSet();
    scan(Set.of(nameOf(own)), record -> ownKeys.set(bit(record.key())));
    Set<Slice> losers = new LinkedHashSet<>();
    try (LatestByKey byTable = newSort();
        LatestByKey byKey = newSort()) {
      scan(
          tables,
          record -> {
            if (ownKeys.get(bit(record.key()))) {
              Slice pair = pair(record.table(), record.key());
              // The rank's lowest bit says what the record does.
              byTable.put(pair, 2 * record.offset() + (record.removes() ? 1 : 0), pair);
            }
          });
      byTable.forEach(last -> {
        ByteReader pair = new ByteReader(requireNonNull(last.row()));
        Slice table = requireNonNull(pair.readSized());
        Slice key = requireNonNull(pair.readSized());
        boolean removes = last.rank() % 2 == 1;
        byKey.put(key, last.rank(), removes ? null : table);
        if (!removes) {
          byKey.expect(key, new Holder(table, last.rank()).bytes());
        }
        beat();
      });
      byKey.forEach(key -> {
        List<Holder> holders = key.expected().stream().map(Holder::of).toList();
        long newest =
            holders.stream()
                .filter(holder -> current.contains(holder.table()))
                .mapToLong(Holder::rank)
                .max()
                .orElse(0);
        for (Holder holder : holders) {
          if (key.row() == null) {
            losers.add(holder.table());
          }
          if (holder.rank() < newest && doubtful.contains(holder.table())) {
            replaced.add(holder.table());
          }
        }
        beat();
      });
    }
    losers.retainAll(current);
    losers.removeAll(replaced);
    return losers;
  }

  private void scan(Set<Slice> tables, Consumer<KeyRecord> sink) {
    Lane lane = new Lane(context.capture(), own.shards().indexOf(context.localTask().shard()));
    context
        .ports()
        .emitted()
        .scan(
            lane,
            stored -> {
              beat();
              Slice table = stored.table();
              Slice key = stored.key();
              if (table == null || key == null || key.length() == 0 || !tables.contains(table)) {
                return;
              }
              KeyRecord record;
              try {
                boolean removes = KeyedView.removes(stored.value());
                record = new KeyRecord(table, KeyedView.bareKey(key), stored.offset(), removes);
              } catch (DamagedDataException e) {
                return; // The table had another format then.
              }
              sink.accept(record);
            });
  }

  private LatestByKey newSort() {
    return new LatestByKey(context.limits().budgetBytes() / 4, context.limits().spillDirectory());
  }

  private void beat() {
    if (++steps % 1024 == 0) {
      context.localTask().checkCancelled();
      context.localTask().beat();
    }
  }

  private static int bit(Slice key) {
    return Math.floorMod(key.hashCode(), FILTER_BITS);
  }

  private static Slice pair(Slice table, Slice key) {
    ByteWriter out = new ByteWriter(table.length() + key.length() + 8);
    out.writeSized(table);
    out.writeSized(key);
    return out.slice();
  }

  private static Set<Slice> namesOf(Collection<Placement> tables, Predicate<Placement> wanted) {
    return tables.stream().filter(wanted).map(KeyCheckJob::nameOf).collect(Collectors.toSet());
  }

  private static Slice nameOf(Placement placement) {
    return Slice.utf8(placement.table().toString());
  }
}

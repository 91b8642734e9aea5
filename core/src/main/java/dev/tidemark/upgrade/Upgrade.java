package dev.tidemark.upgrade;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Halt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One run of {@code tidemark upgrade}. */
public final class Upgrade {
  /** A record of the present version that says nothing, and that no earlier release will read. */
  private static final Slice BEGUN = seal(Trees.object().set("routes", Trees.of(List.of())));

  private final OldStore store;
  private final Map<Integer, OldStore.Shard> stored = new TreeMap<>();
  private final OldData old;
  private final SortedMap<Long, Slice> records;
  private final int version;
  private final List<Integer> checked;
  private final long journaledPos;

  /** Reads all and takes the steps, but writes nothing. No node may run. */
  public Upgrade(Config config, OldStore store) {
    this.store = store;
    records = store.catalog();
    version = versionOf(records);
    RefusedException.requireAlone(version < StateVersion.PRESENT);
    ObjectNode catalog =
        version >= CatalogRecords.VERSION
            ? CatalogRecords.fold(store::snapshot)
            : OldCatalog.fold(records);
    checked =
        IntStream.range(0, store.shards())
            .filter(shard -> !staysHalted(catalog, shard))
            .boxed()
            .toList();
    for (int shard : checked) {
      store.open(shard, version).ifPresent(found -> stored.put(shard, found));
    }
    List<OldShard> shards =
        stored.entrySet().stream().map(one -> OldShard.of(one.getKey(), one.getValue())).toList();
    List<ObjectNode> schemas =
        IntStream.range(0, store.shards())
            .boxed()
            .flatMap(shard -> store.schemas(shard).stream())
            .map(value -> (ObjectNode) JsonMapper.shared().readTree(value.toArray()))
            .toList();
    old = new OldData(config, catalog, shards, schemas, store);
    NoPendingLoss.require(old, records, store.receipts());

    journaledPos = store.journaledPos();
    Steps.from(version, journaledPos).forEach(step -> step.apply(old));
  }

  /** Whether the catalog has records of an earlier release that no snapshot has replaced. */
  public static boolean isNeeded(OldStore store) {
    return versionOf(store.catalog()) < StateVersion.PRESENT;
  }

  /** The lowest among the records that no snapshot has replaced. All up to 0.5.0 count as one. */
  private static int versionOf(SortedMap<Long, Slice> records) {
    int lowest = StateVersion.PRESENT;
    for (Map.Entry<Long, Slice> record : records.entrySet()) {
      if (Envelope.isIntact(record.getValue())) {
        int own = Math.max(Envelope.version(record.getValue()), OldCatalog.LAST_VERSION);
        if (own < lowest || (own > lowest && isSnapshot(record.getKey(), record.getValue()))) {
          lowest = own;
        }
      }
    }
    return lowest;
  }

  private static boolean isSnapshot(long offset, Slice record) {
    ObjectNode tree = Trees.open("the catalog", record);
    return tree.hasNonNull("snapshot") && tree.path("basis").asLong() == offset - 1;
  }

  private boolean convertsCheckpoints() {
    return version < StateVersion.OLDEST_CHECKPOINT;
  }

  /**
   * A halted shard may have nothing to replay, and the present {@code new-epoch} can deal with it.
   */
  private boolean staysHalted(ObjectNode catalog, int shard) {
    return !convertsCheckpoints()
        && catalog.at("/binding/history/halt") instanceof ObjectNode halt
        && Trees.as(halt, Halt.class).covers(shard);
  }

  /** What the operator must make sure of first. */
  public List<String> risks() {
    return old.risks();
  }

  public List<String> notes() {
    return old.notes();
  }

  /** Throws if any shard cannot be upgraded. It writes nothing. */
  public void rehearse() {
    for (OldShard shard : old.shards()) {
      try {
        long mergedPos = replay(shard, false);
        if (version <= OldCatalog.LAST_VERSION) {
          UnconfirmedLeaves.record(shard, mergedPos);
        }
      } catch (RuntimeException e) {
        RefusedException refusal =
            new RefusedException(
                "the last seconds of shard %d cannot be made again as they were (%s); %s"
                    .formatted(shard.index(), e.getMessage(), RefusedException.RUN_OLD_NODES));
        refusal.initCause(e);
        throw refusal;
      }
    }
  }

  /** Call after {@link #rehearse}. */
  public void write() {
    // An old node may have woken. Only the first write shuts it out, but that leaves no way back.
    requireSameShards();
    RefusedException.requireAlone(store.catalog().equals(records));
    long begun = store.appendToCatalog(BEGUN);
    RefusedException.requireAlone(begun == records.lastKey() + 1);
    requireSameShards();

    if (convertsCheckpoints()) {
      old.shards().forEach(shard -> replay(shard, true));
    }
    store.tune(old.catalog().path("claims").propertyNames());
    long offset = store.appendToCatalog(seal(old.catalog().put("basis", begun)));
    RefusedException.requireAlone(offset == begun + 1);
    store.trimCatalog(offset);
  }

  /** Fences each again, and takes in its tails as they are now. */
  private void requireSameShards() {
    for (int shard : checked) {
      Optional<OldStore.Shard> earlier = Optional.ofNullable(stored.get(shard));
      Optional<OldStore.Shard> now = store.open(shard, version);
      RefusedException.requireAlone(
          now.map(OldStore.Shard::saved).equals(earlier.map(OldStore.Shard::saved)));
      now.ifPresent(found -> stored.put(shard, found));
    }
    RefusedException.requireAlone(store.journaledPos() == journaledPos);
  }

  /** Returns the position that the merger has come to. */
  private long replay(OldShard shard, boolean writes) {
    try (OldStore.Replay replay = storedOf(shard).replay(shard.sealed(), writes)) {
      if (!writes && !replay.isPastTails()) {
        OverwrittenKeys.noteTail(old, shard);
      }
      long pos = ShardReplay.run(shard.index(), replay, old.config().node().spillDirectory());
      if (writes) {
        replay.commit(shard.reports().correction());
      }
      return pos;
    }
  }

  private OldStore.Shard storedOf(OldShard shard) {
    return requireNonNull(stored.get(shard.index()));
  }

  private static Slice seal(ObjectNode record) {
    return Slice.of(Envelope.sealCompressedJson(StateVersion.PRESENT, record));
  }
}

package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.shard.PartialStates;
import dev.tidemark.merge.shard.SavedTables;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A shard's saved state, place and {@link Offsets}, in its partition of the checkpoint topic. The
 * key says which a record is. A partial state is stored as a whole one is, and counts until the
 * next whole one. The value of the first two is an envelope around the id of the journal topic, 16
 * bytes, and the caller's bytes: offsets mean nothing in a journal that has been created anew. Each
 * owner first writes a claim, whose value is an envelope around bytes of its own. An intent is an
 * envelope around {@link Destination}s, and is in no transaction. A transaction ends with its
 * {@link Manifest} and then its offsets.
 */
public final class Checkpoints {
  private static final int VERSION = 1;

  /**
   * Marks a place whose commit has offsets too. The bytes are those of version 1, as are those of
   * version 2, which 0.2.0 gave some places.
   */
  private static final int WITH_OFFSETS = 3;

  /** A smaller state costs less than the commits that a successor would have to read past. */
  static final int PARTIAL_FROM_BYTES = 32 << 10;

  static final Slice OFFSETS = Slice.utf8("offsets");
  static final Slice STATE = Slice.utf8("state");
  static final Slice PARTIAL = Slice.utf8("partial");
  static final Slice CLAIM = Slice.utf8("claim");
  static final Slice INTENT = Slice.utf8("intent");
  static final Slice MANIFEST = Slice.utf8("manifest");
  static final Slice PLACE = Slice.utf8("place");

  /** {@code journal} is zero if the state and the place refer to different journals. */
  record Found(ShardLog.Saved saved, Uuid journal, Uuid placeJournal, @Nullable Offsets offsets) {}

  private record Opened(Uuid journal, Slice body) {}

  private Checkpoints() {}

  static void writeState(BatchBuilder batch, Uuid journal, byte[] state) {
    batch.add(keyOf(Slice.of(state)), seal(VERSION, journal, state));
  }

  /**
   * Keeps the latest value of each key, and no partial state from before the latest whole one. A
   * transaction can have several states too, as a sender joins the commits that wait.
   */
  static void keepLatest(Map<Slice, Slice> records, Slice key, Slice value) {
    records.put(key, value);
    if (key.equals(STATE)) {
      records.remove(PARTIAL);
    }
  }

  /** The one state that stands for all of a transaction's, which {@link #keepLatest} has kept. */
  static @Nullable Slice stateIn(Map<Slice, Slice> records) {
    Slice whole = records.get(STATE);
    Slice partial = records.get(PARTIAL);
    if (whole == null || partial == null) {
      return whole == null ? partial : whole;
    }
    Opened later = open(partial);
    return PartialStates.join(open(whole).body(), later.body())
        .map(joined -> seal(VERSION, later.journal(), joined.toArray()))
        .orElse(partial);
  }

  private static Slice keyOf(Slice state) {
    return PartialStates.isPartial(state) ? PARTIAL : STATE;
  }

  static void writePlace(BatchBuilder batch, Uuid journal, byte[] place) {
    batch.add(PLACE, seal(WITH_OFFSETS, journal, place));
  }

  /** Writes a transaction's last records. */
  static void writeEnd(BatchBuilder batch, Offsets offsets, Manifest manifest) {
    batch.add(MANIFEST, Slice.of(manifest.encode()));
    batch.add(OFFSETS, Slice.of(offsets.encode()));
  }

  /** Whether these are all of a transaction's records, by their keys. */
  static boolean isWhole(Map<Slice, Slice> records) {
    Slice place = records.get(PLACE);
    return records.containsKey(OFFSETS)
        || (place != null && new ByteReader(place).readByte() != WITH_OFFSETS);
  }

  /** The records with which a torn commit is finished. */
  static List<LooseRecord> again(Attempt torn, Offsets offsets, Manifest manifest) {
    Slice state = torn.state();
    return Stream.of(
            new LooseRecord(state == null ? STATE : keyOf(open(state).body()), state, List.of()),
            new LooseRecord(PLACE, torn.place(), List.of()),
            new LooseRecord(MANIFEST, Slice.of(manifest.encode()), List.of()),
            new LooseRecord(OFFSETS, Slice.of(offsets.encode()), List.of()))
        .filter(record -> record.value() != null)
        .toList();
  }

  static Set<Destination> intents(Slice sealed) {
    Set<Destination> intents = new HashSet<>();
    for (var in = new ByteReader(Envelope.open("an intent", VERSION, sealed)); in.hasMore(); ) {
      intents.add(Destination.read(in));
    }
    return intents;
  }

  static Slice newClaim() {
    return Slice.of(Envelope.seal(VERSION, Slice.utf8(Uuid.randomUuid().toString())));
  }

  static void writeClaim(BatchBuilder batch, Slice claim) {
    batch.add(CLAIM, claim);
  }

  static EncodedBatch intent(Set<TopicPartition> partitions) {
    ByteWriter out = new ByteWriter(48 * partitions.size());
    partitions.forEach(partition -> Destinations.of(partition).write(out));
    return EncodedBatch.of(INTENT, Slice.of(Envelope.seal(VERSION, out.slice())));
  }

  /** For one who owns nothing. It waits for an open transaction. */
  static Optional<Found> read(CommittedReads reads, TopicPartition partition) {
    Latest latest = new Latest();
    reads.all(partition, record -> latest.take(Slice.of(record.key()), Slice.of(record.value())));
    return latest.found();
  }

  /** The tables of every state that is left, committed or not, so it waits for no transaction. */
  public static List<Placement> tables(Topics topics) {
    List<Placement> tables = new ArrayList<>();
    topics.readIntact(
        Topic.CHECKPOINTS,
        record -> {
          if (record.key().equals(STATE) || record.key().equals(PARTIAL)) {
            tables.addAll(SavedTables.of(open(record.value()).body()));
          }
        });
    return tables;
  }

  /** What committed records add up to. */
  static final class Latest {
    private final Map<Slice, Slice> records = new HashMap<>();
    private final Set<Destination> intents = new HashSet<>();

    void take(Slice key, Slice value) {
      keepLatest(records, key, value);
      if (key.equals(OFFSETS)) {
        intents.clear();
      }
    }

    void intend(Set<Destination> partitions) {
      intents.addAll(partitions);
    }

    boolean intends(Set<Destination> partitions) {
      return intents.containsAll(partitions);
    }

    Optional<Found> found() {
      Slice sealedState = records.get(STATE);
      Slice sealedPlace = records.get(PLACE);
      if (sealedPlace == null || sealedState == null || !isWhole(records)) {
        return Optional.empty();
      }

      Slice sealedPartial = records.get(PARTIAL);
      Opened state = open(sealedPartial == null ? sealedState : sealedPartial);
      Optional<Slice> joined =
          sealedPartial == null
              ? Optional.of(state.body())
              : PartialStates.join(open(sealedState).body(), state.body());
      Opened place = open(sealedPlace);
      Slice offsets = records.get(OFFSETS);
      return joined.map(whole ->
          new Found(
              new ShardLog.Saved(whole, place.body()),
              state.journal().equals(place.journal()) ? state.journal() : Uuid.ZERO_UUID,
              place.journal(),
              offsets != null && Envelope.version(offsets) >= Offsets.VERSION
                  ? Offsets.decode(offsets).withIntents(intents)
                  : null));
    }
  }

  private static Slice seal(int version, Uuid journal, byte[] body) {
    ByteWriter id = new ByteWriter(2 * Long.BYTES);
    id.writeLong(journal.getMostSignificantBits());
    id.writeLong(journal.getLeastSignificantBits());
    return Slice.of(Envelope.seal(version, id.slice(), Slice.of(body)));
  }

  private static Opened open(Slice sealed) {
    ByteReader in = new ByteReader(Envelope.open("a checkpoint", WITH_OFFSETS, sealed));
    return new Opened(new Uuid(in.readLong(), in.readLong()), in.rest());
  }
}

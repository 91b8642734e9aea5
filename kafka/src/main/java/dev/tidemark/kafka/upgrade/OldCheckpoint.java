package dev.tidemark.kafka.upgrade;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.merge.shard.ShardLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * An earlier release's last commit in a shard's partition of checkpoints.
 *
 * @param journal the id of the topic that its offsets refer to; zero if they refer to two
 * @param upgradedAt the offsets of the states that runs of the upgrade have stored after it
 */
record OldCheckpoint(
    ShardLog.Saved saved, Uuid journal, OldOffsets offsets, List<Long> upgradedAt) {
  /** Of the envelope around a place whose commit has offsets too, as from 0.4.0 on. */
  private static final int WITH_OFFSETS = 3;

  private record Opened(Uuid journal, Slice body) {
    static Opened of(Slice sealed) {
      ByteReader in = new ByteReader(Envelope.open("a checkpoint", Byte.MAX_VALUE, sealed));
      return new Opened(new Uuid(in.readLong(), in.readLong()), in.rest());
    }
  }

  /** What a shard's partition of checkpoints holds, apart from its states above a version. */
  static final class Reader {
    private final Map<String, Slice> latest = new HashMap<>();
    private final List<Long> upgradedAt = new ArrayList<>();
    private boolean isInUse;

    Reader(CommittedReads reads, TopicPartition partition, int version) {
      reads.all(
          partition,
          record -> {
            String key = Slice.of(record.key()).text();
            Slice value = Slice.of(record.value());
            // The upgrade's own transaction begins with the state, and a node's with a claim.
            if (key.equals("state") && Envelope.version(Opened.of(value).body()) > version) {
              upgradedAt.add(record.offset());
            } else if (upgradedAt.isEmpty()) {
              latest.put(key, value);
            } else {
              isInUse |= key.equals("claim");
            }
          });
    }

    /** Whether a node has gone on from an upgraded state. */
    boolean isInUse() {
      return isInUse || (!upgradedAt.isEmpty() && !latest.containsKey("state"));
    }

    Optional<OldCheckpoint> found() {
      return isInUse() ? Optional.empty() : of(latest, upgradedAt);
    }
  }

  private static Optional<OldCheckpoint> of(Map<String, Slice> latest, List<Long> upgradedAt) {
    Slice sealedState = latest.get("state");
    Slice sealedPlace = latest.get("place");
    Slice offsets = latest.get("offsets");
    if (sealedState == null || sealedPlace == null) {
      return Optional.empty();
    }
    boolean hasOffsets = Envelope.version(sealedPlace) == WITH_OFFSETS;
    if (hasOffsets && offsets == null) {
      return Optional.empty();
    }
    Opened state = Opened.of(sealedState);
    Opened place = Opened.of(sealedPlace);
    return Optional.of(
        new OldCheckpoint(
            new ShardLog.Saved(state.body(), place.body()),
            state.journal().equals(place.journal()) ? state.journal() : Uuid.ZERO_UUID,
            hasOffsets && offsets != null ? OldOffsets.decode(offsets) : OldOffsets.NONE,
            upgradedAt));
  }
}

package dev.tidemark.kafka.upgrade;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.merge.shard.ShardLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * An earlier release's last commit in a shard's partition of checkpoints.
 *
 * @param journal the id of the topic that its offsets refer to; zero if they refer to two
 * @param isUpgraded whether a state of the present version follows it
 */
record OldCheckpoint(ShardLog.Saved saved, Uuid journal, OldOffsets offsets, boolean isUpgraded) {
  /** Of the envelope around a place whose commit has offsets too, as from 0.4.0 on. */
  private static final int WITH_OFFSETS = 3;

  private record Opened(Uuid journal, Slice body) {
    static Opened of(Slice sealed) {
      ByteReader in = new ByteReader(Envelope.open("a checkpoint", Byte.MAX_VALUE, sealed));
      return new Opened(new Uuid(in.readLong(), in.readLong()), in.rest());
    }
  }

  static Optional<OldCheckpoint> read(CommittedReads reads, TopicPartition partition) {
    Map<String, Slice> latest = new HashMap<>();
    boolean[] upgraded = {false};
    reads.committed(
        partition,
        0,
        record -> {
          String key = Slice.of(record.key()).text();
          Slice value = Slice.of(record.value());
          // The upgrade's own transaction begins with the state.
          upgraded[0] = key.equals("state") && !StateVersion.isEarlier(Opened.of(value).body());
          if (!upgraded[0]) {
            latest.put(key, value);
          }
          return !upgraded[0];
        });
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
            upgraded[0]));
  }
}

package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.batch.BatchBuilder;
import dev.tidemark.kafka.readback.CommittedReads;
import dev.tidemark.shard.ShardLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * A shard's saved state and place, in its partition of the checkpoint topic. The key says which of
 * the two a record is. Its value is an envelope around the id of the journal topic, 16 bytes, and
 * the caller's bytes: offsets mean nothing in a journal that has been created anew.
 */
final class Checkpoints {
  private static final int VERSION = 1;

  /** Version 2, which 0.2.0 gave some places, has the same bytes. */
  private static final int LATEST_READ = 2;

  private static final Slice STATE = Slice.utf8("state");
  private static final Slice PLACE = Slice.utf8("place");

  /** {@code journal} is zero if the state and the place refer to different journals. */
  record Found(ShardLog.Saved saved, Uuid journal) {}

  private record Opened(Uuid journal, Slice body) {}

  private Checkpoints() {}

  static void writeState(BatchBuilder batch, Uuid journal, byte[] state) {
    batch.add(STATE, seal(journal, state));
  }

  static void writePlace(BatchBuilder batch, Uuid journal, byte[] place) {
    batch.add(PLACE, seal(journal, place));
  }

  /** Call only after fencing, as an open transaction would be waited for. */
  static Optional<Found> read(CommittedReads reads, TopicPartition partition) {
    Map<Slice, Slice> latest = new HashMap<>();
    reads.committed(
        partition,
        0,
        record -> {
          latest.put(Slice.of(record.key()), Slice.of(record.value()));
          return true;
        });
    Slice sealedState = latest.get(STATE);
    Slice sealedPlace = latest.get(PLACE);
    if (sealedPlace == null || sealedState == null) {
      return Optional.empty();
    }
    Opened state = open(sealedState);
    Opened place = open(sealedPlace);
    return Optional.of(
        new Found(
            new ShardLog.Saved(state.body(), place.body()),
            state.journal().equals(place.journal()) ? state.journal() : Uuid.ZERO_UUID));
  }

  private static Slice seal(Uuid journal, byte[] body) {
    ByteWriter id = new ByteWriter(2 * Long.BYTES);
    id.writeLong(journal.getMostSignificantBits());
    id.writeLong(journal.getLeastSignificantBits());
    return Slice.of(Envelope.seal(VERSION, id.slice(), Slice.of(body)));
  }

  private static Opened open(Slice sealed) {
    ByteReader in = new ByteReader(Envelope.open("a checkpoint", LATEST_READ, sealed));
    return new Opened(new Uuid(in.readLong(), in.readLong()), in.rest());
  }
}

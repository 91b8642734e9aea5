package dev.tidemark.kafka.upgrade;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.upgrade.RefusedException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * The records that consumers can have had, and that the last commit does not count. A lane's
 * records are stored in order, so its last one stands for all.
 */
final class OldTails {
  private record Key(TopicPartition partition, String table) {}

  /** A change of key in the debezium format is several {@code records} with one seq. */
  private record Last(long seq, long pos, int records) {}

  private final Map<Key, Last> awaited = new HashMap<>();

  /** Adds what the partition has from this offset on. */
  void read(CommittedReads reads, TopicPartition partition, long offset) {
    reads.committed(
        partition,
        offset,
        record -> {
          if (ForeignRecords.isOwn(record)) {
            Header[] headers = record.headers().toArray();
            awaited.merge(
                new Key(partition, text(headers, Headers.TABLE)),
                one(headers),
                (earlier, later) ->
                    earlier.seq() == later.seq()
                        ? new Last(later.seq(), later.pos(), earlier.records() + 1)
                        : later);
          }
          return true;
        });
  }

  OldTails copy() {
    OldTails copy = new OldTails();
    copy.awaited.putAll(awaited);
    return copy;
  }

  /** Whether every record has been made again. */
  boolean arePassed() {
    return awaited.isEmpty();
  }

  /** Whether the partition lacks this record. Call it for each, in order. */
  boolean lacks(TopicPartition partition, Header[] headers) {
    Key key = new Key(partition, text(headers, Headers.TABLE));
    Last last = awaited.get(key);
    if (last == null) {
      return true;
    }
    Last made = one(headers);
    if (made.seq() > last.seq() || (made.seq() == last.seq() && made.pos() != last.pos())) {
      throw new RefusedException("the last records of " + key.table() + " come out otherwise");
    } else if (made.seq() == last.seq() && last.records() > 1) {
      awaited.put(key, new Last(last.seq(), last.pos(), last.records() - 1));
    } else if (made.seq() == last.seq()) {
      awaited.remove(key);
    }
    return false;
  }

  private static Last one(Header[] headers) {
    return new Last(
        Long.parseLong(text(headers, Headers.SEQ)), Long.parseLong(text(headers, Headers.POS)), 1);
  }

  static String text(Header[] headers, Slice name) {
    for (Header header : headers) {
      if (header.key().equals(name.text())) {
        return Slice.of(header.value()).text();
      }
    }
    return "";
  }
}

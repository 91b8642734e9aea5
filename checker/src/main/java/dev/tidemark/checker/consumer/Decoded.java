package dev.tidemark.checker.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Appearance;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Longs;
import dev.tidemark.checker.evidence.Received;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The records in one Kafka record's value.
 *
 * @param values the columns in which any of them has a value, if details were asked for
 * @param keyFits whether its Kafka key is the one that the format calls for
 * @param half whether it is one of the two records that a change of key takes in its format
 * @param cells as {@link Evidence#spelt} takes them, if details were asked for
 * @param alter null unless it is an alter record
 */
public record Decoded(
    String format,
    List<Received> records,
    Set<Appearance.Value> values,
    boolean keyFits,
    boolean half,
    Longs cells,
    @Nullable Alter alter) {
  static final Decoded TOMBSTONE =
      new Decoded("debezium", List.of(), Set.of(), true, false, new Longs(), null);
  private static final byte[] JSON_OPENING = "{\"seq\":".getBytes(UTF_8);
  private static final byte ARROW_OPENING = -1;

  Decoded with(List<Received> others) {
    return new Decoded(format, others, values, keyFits, half, cells, alter);
  }

  /** A table's format can change in the middle of its topic, so each value must tell its own. */
  public static Decoded of(
      ConsumerRecord<byte[], byte[]> record, Columns columns, boolean detailed) {
    return of(record, columns, new Images(detailed, _ -> {}));
  }

  static Decoded of(ConsumerRecord<byte[], byte[]> record, Columns columns, Images images) {
    byte[] value = record.value();
    if (value == null) {
      return TOMBSTONE;
    }
    if (value[0] == ARROW_OPENING) {
      return ArrowFormat.decode(record.key(), value, images);
    }
    return Arrays.mismatch(value, JSON_OPENING) == JSON_OPENING.length
        ? JsonFormat.decode(record.key(), value, columns, images)
        : DebeziumFormat.decode(record.key(), value, columns, images);
  }
}

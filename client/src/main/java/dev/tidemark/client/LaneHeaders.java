package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;

/** Reads the headers of one partition's records. Those of a lane in a row share their id. */
final class LaneHeaders {
  private static final byte[] NONE = {};

  /** So many digits cannot overflow a long. */
  private static final int SAFE_DIGITS = 18;

  private byte[] lastTable = NONE;
  private LaneId lastLane = new LaneId("", 0);

  /**
   * Empty for another program's record. It is no lane's, and hides no loss, as that shows in the
   * seqs. A record that names no epoch counts as one of {@code unnamedEpoch}.
   */
  Optional<LaneRecord> read(ConsumerRecord<byte[], byte[]> record, int unnamedEpoch) {
    byte[] table = NONE;
    byte[] lane = NONE;
    byte[] placement = NONE;
    byte[] seq = NONE;
    byte[] lastSeq = NONE;
    byte[] epoch = NONE;
    byte[] pos = NONE;
    byte[] afterSeq = NONE;
    byte[] number = NONE;
    byte[] numberSteps = NONE;
    for (Header header : record.headers()) {
      byte[] value = Objects.requireNonNullElse(header.value(), NONE);
      switch (header.key()) {
        case "table" -> table = value;
        case "lane" -> lane = value;
        case "placement" -> placement = value;
        case "seq" -> seq = value;
        case "last_seq" -> lastSeq = value;
        case "epoch" -> epoch = value;
        case "pos" -> pos = value;
        case "after_seq" -> afterSeq = value;
        case "number" -> number = value;
        case "number_steps" -> numberSteps = value;
        default -> {}
      }
    }

    try {
      long firstSeq = number(seq);
      return Optional.of(
          new LaneRecord(
              laneId(table, intOr(placement, 0), intOr(lane, 0)),
              record.offset(),
              firstSeq,
              lastSeq.length == 0 ? firstSeq : number(lastSeq),
              new SourcePosition(intOr(epoch, unnamedEpoch), number(pos)),
              afterSeq.length == 0 ? LaneRecord.UNORDERED : number(afterSeq),
              numbers(number, numberSteps),
              Objects.requireNonNullElse(record.value(), NONE)));
    } catch (NumberFormatException | ArithmeticException e) {
      return Optional.empty();
    }
  }

  /** Maps are asked for a record's lane many times, and find the very same key soonest. */
  private LaneId laneId(byte[] table, int placement, int lane) {
    if (lane != lastLane.lane()
        || placement != lastLane.placement()
        || !Arrays.equals(table, lastTable)) {
      lastTable = table;
      lastLane = new LaneId(new String(table, UTF_8), placement, lane);
    }
    return lastLane;
  }

  private static long[] numbers(byte[] first, byte[] steps) {
    if (first.length == 0) {
      return LaneRecord.UNNUMBERED;
    }
    if (steps.length == 0) {
      return new long[] {number(first)};
    }

    String all = number(first) + "," + new String(steps, UTF_8);
    long[] numbers = Arrays.stream(all.split(",", -1)).mapToLong(Long::parseLong).toArray();
    for (int row = 1; row < numbers.length; row++) {
      numbers[row] += numbers[row - 1];
    }
    return numbers;
  }

  private static int intOr(byte[] text, int absent) {
    return text.length == 0 ? absent : Math.toIntExact(number(text));
  }

  /** As {@link Long#parseLong}, but the usual number needs no string. */
  private static long number(byte[] text) {
    boolean usual = text.length > 0 && text.length <= SAFE_DIGITS;
    long sum = 0;
    for (byte digit : text) {
      usual &= digit >= '0' && digit <= '9';
      sum = sum * 10 + digit - '0';
    }
    return usual ? sum : Long.parseLong(new String(text, UTF_8));
  }
}

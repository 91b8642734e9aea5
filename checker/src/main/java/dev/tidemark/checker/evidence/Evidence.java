package dev.tidemark.checker.evidence;

import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Collects what the source did and what consumers got, and judges it. The source, progress and each
 * isolation level may each be fed by a thread of its own, but none of them during {@link #judge}.
 */
public interface Evidence extends AutoCloseable {
  /** Where a lane's record is. */
  enum Topic {
    TABLE,
    EARLY,
    EVENTS
  }

  /** A table that moves gets the next {@code placement}, with lanes of its own. */
  record LaneName(String table, int placement, int lane) {
    public LaneName(String table, int lane) {
      this(table, 0, lane);
    }

    /** From a lane's report or its schema. */
    public static LaneName of(JsonNode lane) {
      return new LaneName(
          lane.required("table").asString(),
          lane.path("placement").asInt(0),
          lane.required("lane").asInt());
    }
  }

  /** What a judgement found, apart from its findings. */
  record Totals(long rows, long positions, long events, long resends) {
    public static final Totals NONE = new Totals(0, 0, 0, 0);

    public Totals plus(Totals other) {
      return new Totals(
          rows + other.rows,
          positions + other.positions,
          events + other.events,
          resends + other.resends);
    }
  }

  /**
   * What is known of the run, apart from the source's history and the output.
   *
   * @param unrecorded where the source's history is not known
   * @param outputs by table, where and in which format its records were asked for
   * @param keys gives a row's key, or the row itself where that is not known
   * @param chunkBytes what {@code copy.chunk_mb} is set to
   */
  record Context(
      List<Stretch> unrecorded,
      Causes causes,
      Map<String, Output> outputs,
      LongUnaryOperator keys,
      long chunkBytes) {}

  /** In a {@code compacted} topic no record may say exact, as those before it can be gone. */
  record Output(String topic, String format, boolean compacted) {}

  /**
   * One placement of a table, to be judged.
   *
   * @param baseSeq what its seqs count from
   * @param left whether the table has moved on from it
   * @param hasEventsTopic as its latest report says
   * @param lanes each lane's timeline, by lane
   * @param reached the position that each lane's progress has reached
   * @param columns null for a dropped table, which is compared with the source only if DDL is
   *     witnessed
   */
  record Table(
      String name,
      int placement,
      long baseSeq,
      boolean left,
      boolean hasEventsTopic,
      List<Timeline> lanes,
      List<Long> reached,
      @Nullable Columns columns) {
    public LaneName lane(int index) {
      return new LaneName(name, placement, index);
    }

    public boolean exists() {
      return columns != null;
    }

    public boolean hadGap() {
      return lanes.stream().anyMatch(lane -> !lane.gaps().isEmpty());
    }
  }

  void source(String table, SourceChange change);

  /** The source was replaced, so its history so far no longer counts. */
  void forgetSource();

  void received(LaneName lane, Topic topic, Received record);

  /**
   * Some images of the lane's topic, each as the number of its cells, and then their columns and
   * values.
   */
  void spelt(LaneName lane, Longs cells);

  /** The members of an alter record. */
  void altered(LaneName lane, long seq, Alter alter);

  /**
   * Whether the schemas topic alters the lane's rows after the one record, and before the other.
   */
  boolean altersBetween(LaneName lane, long seq, long laterSeq);

  /** A Kafka record as it was delivered: its {@code ResendRules.id} and a hash of its bytes. */
  void delivered(LaneName lane, Topic topic, boolean committed, long id, long bytes);

  void reported(LaneName lane, Report report);

  void described(LaneName lane, Schema schema);

  void appeared(LaneName lane, Topic topic, Appearance.Feature feature, long seq);

  /** Whether it has a use for digests, features and schemas, which take time to work out. */
  boolean detailed();

  Totals judge(List<Table> tables, Context context, Findings findings);

  @Override
  void close();
}

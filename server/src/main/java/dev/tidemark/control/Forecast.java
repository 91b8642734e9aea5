package dev.tidemark.control;

import dev.tidemark.config.Config;
import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.Source;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A rough estimate of the first copy, from the tables' sizes and the rates in docs/sizing.md. It
 * takes a table's bytes in the source for the bytes of its rows as text, and the source for idle.
 */
public record Forecast(Config config, List<Listing> tables, int topics, BrokerCapacity kafka) {
  private static final double MB = 1e6;
  private static final double BROKER_RATE = 25 * MB;
  private static final double READER_RATE = 40 * MB;
  private static final double CORE_RATE = 45 * MB;

  /** Of one partition, and so of one shard. Thousands of topics slow each round of replication. */
  private static final double LANE_RATE = 47 * MB;

  private static final double CROWDED_LANE_RATE = 22 * MB;
  private static final int CROWD_TOPICS = 1000;
  private static final double TOPICS_PER_SECOND = 250;
  private static final double START_SECONDS = 7;
  private static final double STORED_SHARE = 0.48;

  /** A table that ends less than this after the others is not worth more partitions. */
  private static final double SLACK_SECONDS = 60;

  /** What holds all tables together to this many bytes a second. */
  public record Limit(String name, double rate) {}

  /** A table that ends after the others, and the {@code partitions} with which it would not. */
  public record Straggler(TableName table, long bytes, double seconds, int partitions) {}

  public long bytes() {
    return tables.stream().mapToLong(Listing::bytes).sum();
  }

  public Limit limit() {
    Limit shards = new Limit("the " + config.shards() + " shards", config.shards() * LANE_RATE);
    Limit other = limitBesidesShards();
    return shards.rate() < other.rate() ? shards : other;
  }

  public double seconds() {
    double slowest = tables.stream().mapToDouble(this::secondsAlone).max().orElse(0);
    return setUpSeconds() + Math.max(bytes() / limit().rate(), slowest);
  }

  /** With the {@link #stragglers}' partitions and {@link #advisedShards}. */
  public double advisedSeconds() {
    return setUpSeconds() + evenSeconds();
  }

  /** What the nodes need together, for the copy to be no slower than this says. */
  public int cores() {
    return (int) Math.ceil(limit().rate() / CORE_RATE);
  }

  /** The output as {@code json}, on all replicas together. */
  public long storedBytes() {
    return (long) (bytes() * STORED_SHARE * kafka.replicas());
  }

  /** The last comes first. */
  public List<Straggler> stragglers() {
    double even = evenSeconds();
    return tables.stream()
        .filter(table -> secondsAlone(table) > even + SLACK_SECONDS)
        .map(table ->
            new Straggler(
                table.name(),
                table.bytes(),
                setUpSeconds() + secondsAlone(table),
                (int) Math.ceil(table.bytes() / laneRate() / even)))
        .sorted(Comparator.comparingDouble(Straggler::seconds).reversed())
        .toList();
  }

  /** Enough to carry the rate, and to give each lane of a straggler a shard of its own. */
  public int advisedShards() {
    int lanes = stragglers().stream().mapToInt(Straggler::partitions).sum();
    boolean tooFew = bytes() / limit().rate() > evenSeconds() + SLACK_SECONDS;
    int forRate = tooFew ? (int) Math.ceil(limitBesidesShards().rate() / LANE_RATE) : 0;
    return Math.max(config.shards(), Math.max(lanes, forRate));
  }

  /** The rates are of three replicas. Fewer brokers have fewer replicas to write. */
  private Limit limitBesidesShards() {
    long cap = config.source().maxReadBytesPerSecond();
    int readers = Math.max(1, config.source().maxConnections() - Source.RESERVED_CONNECTIONS);
    return Stream.of(
            new Limit("the brokers", Math.max(3, kafka.brokers()) * BROKER_RATE),
            new Limit("source.max_connections", readers * READER_RATE),
            new Limit("source.max_read_mb_s", cap > 0 ? (double) cap : Double.MAX_VALUE))
        .min(Comparator.comparingDouble(Limit::rate))
        .orElseThrow();
  }

  private double evenSeconds() {
    return bytes() / limitBesidesShards().rate();
  }

  private double secondsAlone(Listing table) {
    return table.bytes() / laneRate() / Math.max(1, config.table(table.name()).partitions());
  }

  private double laneRate() {
    return topics >= CROWD_TOPICS ? CROWDED_LANE_RATE : LANE_RATE;
  }

  private double setUpSeconds() {
    return START_SECONDS + topics / TOPICS_PER_SECOND;
  }
}

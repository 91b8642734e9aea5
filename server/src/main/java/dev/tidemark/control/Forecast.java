package dev.tidemark.control;

import dev.tidemark.cluster.coordinator.tables.Sizing;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.common.BrokerCapacity;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.Source;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * A rough estimate of the first copy, from the tables' sizes and the rates in docs/sizing.md. It
 * takes a table's bytes in the source for the bytes of its rows as text, and the source for idle.
 *
 * @param connections the limit that the cluster would have
 * @param tables the largest first
 */
public record Forecast(
    Config config,
    int connections,
    int shards,
    List<Table> tables,
    int topics,
    BrokerCapacity kafka) {
  private static final double MB = 1e6;
  private static final double SERVER_RATE = 230 * MB;
  private static final double READER_RATE = 40 * MB;
  private static final double CORE_RATE = 45 * MB;
  private static final double REPLICATING_BROKER_RATE = 50 * MB;
  private static final double LONE_BROKER_RATE = 250 * MB;

  /** What each follower gets for a byte of rows: the staged chunk, and the output. */
  private static final double REPLICATED_SHARE = 0.81;

  /** Links carry records for only this part of the time, as commits come between. */
  private static final double LINK_USE = 0.63;

  /** A shard's staged chunks keep about one partition busy, and its tables about two. */
  private static final int BUSY_PARTITIONS_PER_SHARD = 3;

  /** Of one partition, and so of one shard. Thousands of topics slow each round of replication. */
  private static final double LANE_RATE = 47 * MB;

  private static final double CROWDED_LANE_RATE = 22 * MB;
  private static final int CROWD_TOPICS = 1000;
  private static final double LONE_TOPICS_PER_SECOND = 250;
  private static final double REPLICATED_TOPICS_PER_SECOND = 25;
  private static final double START_SECONDS = 7;
  private static final double STORED_SHARE = 0.48;
  private static final double AIM_SECONDS = 4 * 3600;

  /** No advice is worth following for less. */
  private static final double SLACK_SECONDS = 60;

  /** A table, with the partitions that it would get. */
  public record Table(TableName name, long bytes, int partitions) {}

  /**
   * One part of the installation, of which there are {@code units} that each carry {@code
   * unitRate}.
   *
   * @param remedy how to have so many units
   */
  public record Limit(String name, double units, double unitRate, LongFunction<String> remedy) {
    public double rate() {
      return units * unitRate;
    }
  }

  /** A table that ends after the others, and the {@code partitions} with which it would not. */
  public record Straggler(TableName table, long bytes, double seconds, int partitions) {}

  /** All that must be raised for the copy to take this long, and the nodes' cores that it needs. */
  public record Advice(List<String> remedies, int cores, double seconds) {}

  public static Forecast of(
      Config config, List<Listing> included, int connections, int topics, BrokerCapacity kafka) {
    int shards = Sizing.shards(config, included, connections, kafka::brokers);
    Sizing sizing = new Sizing(config, shards, included, _ -> Integer.MAX_VALUE);
    List<Table> tables =
        included.stream()
            .sorted(Comparator.comparingLong(Listing::bytes).reversed())
            .map(table -> new Table(table.name(), table.bytes(), sizing.lanes(table)))
            .toList();
    return new Forecast(config, connections, shards, tables, topics, kafka);
  }

  public long bytes() {
    return tables.stream().mapToLong(Table::bytes).sum();
  }

  /** What holds all tables together back. */
  public Limit limit() {
    return limits().stream().min(Comparator.comparingDouble(Limit::rate)).orElseThrow();
  }

  public double seconds() {
    double slowest = tables.stream().mapToDouble(this::secondsAlone).max().orElse(0);
    return setUpSeconds() + Math.max(bytes() / limit().rate(), slowest);
  }

  /** What the nodes need together, for the copy to be no slower than this says. */
  public int cores() {
    return coresFor(limit().rate());
  }

  public double topicSeconds() {
    return topics / (kafka.replicas() > 1 ? REPLICATED_TOPICS_PER_SECOND : LONE_TOPICS_PER_SECOND);
  }

  /** The output as {@code json}, on all replicas together. */
  public long storedBytes() {
    return (long) (bytes() * STORED_SHARE * kafka.replicas());
  }

  /** How to copy in four hours, or at least twice as fast. Empty if that would gain little. */
  public Optional<Advice> advice() {
    double rate = Math.max(2 * limit().rate(), bytes() / AIM_SECONDS);
    Stream<String> parts =
        limits().stream()
            .filter(limit -> limit.rate() < rate)
            .map(limit -> limit.remedy().apply((long) Math.ceil(rate / limit.unitRate())));
    List<Straggler> late = stragglersAt(rate);
    String others = late.size() > 1 ? " (and more for " + (late.size() - 1) + " others)" : "";
    Stream<String> partitions =
        late.stream()
            .limit(1)
            .map(one -> "partitions = " + one.partitions() + " for " + one.table() + others);
    List<String> remedies = Stream.concat(parts, partitions).toList();
    return Optional.of(new Advice(remedies, coresFor(rate), setUpSeconds() + bytes() / rate))
        .filter(advice -> advice.seconds() + SLACK_SECONDS < seconds());
  }

  /** The last comes first. */
  public List<Straggler> stragglers() {
    return stragglersAt(limit().rate());
  }

  private List<Straggler> stragglersAt(double rate) {
    double even = bytes() / rate;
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

  private List<Limit> limits() {
    Config.Source source = config.source();
    double cap = source.maxReadBytesPerSecond() / (double) (1 << 20);
    boolean replicated = kafka.replicas() > 1;
    return List.of(
        links(kafka),
        new Limit(
            replicated ? "the brokers" : "the broker",
            replicated ? Math.max(3, kafka.brokers()) : LONE_BROKER_RATE / REPLICATING_BROKER_RATE,
            REPLICATING_BROKER_RATE,
            count -> count + " brokers"),
        new Limit(
            "the source",
            Math.max(1, source.replicas().size()),
            SERVER_RATE,
            count -> count + " standbys in source.replicas"),
        new Limit(
            "source.max_connections",
            Source.readerConnections(connections),
            READER_RATE,
            count -> "source.max_connections = " + (count + Source.RESERVED_CONNECTIONS)),
        new Limit(
            "source.max_read_mb_s",
            cap > 0 ? cap : Double.POSITIVE_INFINITY,
            1 << 20,
            count -> "source.max_read_mb_s = " + count),
        new Limit("the " + shards + " shards", shards, LANE_RATE, count -> "shards = " + count));
  }

  /** The links from followers to leaders, on brokers like these. One replica needs none. */
  public Limit links(BrokerCapacity brokers) {
    long links = brokers.links(BUSY_PARTITIONS_PER_SHARD * shards);
    return new Limit(
        "the brokers' replication links",
        links > 0 ? (double) links : Double.POSITIVE_INFINITY,
        brokers.linkBytesPerSecond()
            * LINK_USE
            / REPLICATED_SHARE
            / Math.max(1, brokers.replicas() - 1),
        count ->
            brokers.advice().isEmpty()
                ? count + " replication links (more brokers, num.replica.fetchers and shards)"
                : "the brokers' settings below");
  }

  private double setUpSeconds() {
    return START_SECONDS + topicSeconds();
  }

  private static int coresFor(double rate) {
    return (int) Math.ceil(rate / CORE_RATE);
  }

  private double secondsAlone(Table table) {
    return table.bytes() / laneRate() / table.partitions();
  }

  private double laneRate() {
    return topics >= CROWD_TOPICS ? CROWDED_LANE_RATE : LANE_RATE;
  }
}

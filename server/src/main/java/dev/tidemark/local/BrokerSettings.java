package dev.tidemark.local;

import dev.tidemark.config.Addresses;
import dev.tidemark.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;

/**
 * One broker of a cluster in which every broker is a controller too. It listens only on the
 * addresses given. Timeouts are Kafka's own, so that failures take as long as they do in
 * production.
 *
 * @param overrides broker properties that replace or add to these
 */
public record BrokerSettings(
    Path directory,
    List<InetSocketAddress> brokers,
    List<InetSocketAddress> controllers,
    int index,
    Map<String, String> overrides) {

  /** Overrides that put Kafka's own default back wherever this class departs from it for speed. */
  public static final Map<String, String> STOCK =
      Map.ofEntries(
          Map.entry("auto.create.topics.enable", "true"),
          Map.entry("offsets.topic.num.partitions", "50"),
          Map.entry("transaction.state.log.num.partitions", "50"),
          Map.entry("num.network.threads", "3"),
          Map.entry("num.io.threads", "8"),
          Map.entry("socket.send.buffer.bytes", "102400"),
          Map.entry("socket.receive.buffer.bytes", "102400"),
          Map.entry("replica.socket.receive.buffer.bytes", "65536"),
          Map.entry("socket.listen.backlog.size", "50"),
          Map.entry("log.index.size.max.bytes", "10485760"),
          Map.entry("log.retention.check.interval.ms", "300000"),
          Map.entry("log.initial.task.delay.ms", "30000"),
          Map.entry("log.flush.start.offset.checkpoint.interval.ms", "60000"),
          Map.entry("log.segment.delete.delay.ms", "60000"),
          Map.entry("log.cleaner.dedupe.buffer.size", "134217728"));

  public BrokerSettings {
    if (directory.toAbsolutePath().toString().contains(",")) {
      throw new ConfigException(
          "Kafka would take the comma in %s for a list of folders; choose another folder"
              .formatted(directory.toAbsolutePath()));
    }
  }

  /** Writes the broker's properties file, and returns its path. */
  public Path write() {
    Path file = directory.resolve("broker.properties");
    try {
      // Kafka makes its files readable by every user, and they hold rows, so the folder is closed
      // to others.
      Files.setPosixFilePermissions(
          Files.createDirectories(directory.resolve("data")),
          PosixFilePermissions.fromString("rwx------"));
      try (Writer writer = Files.newBufferedWriter(file)) {
        properties().store(writer, "Written anew at each start.");
      }
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }

  private Properties properties() {
    StringJoiner voters = new StringJoiner(",");
    for (int id = 0; id < controllers.size(); id++) {
      voters.add(id + "@" + Addresses.format(controllers.get(id)));
    }
    String listeners =
        "CLIENT://%s,CONTROLLER://%s"
            .formatted(
                Addresses.format(brokers.get(index)), Addresses.format(controllers.get(index)));
    String replicas = String.valueOf(Math.min(3, brokers.size()));
    String inSync = brokers.size() >= 3 ? "2" : "1";

    Properties properties = new Properties();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", String.valueOf(index));
    properties.put("controller.quorum.voters", voters.toString());
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put("inter.broker.listener.name", "CLIENT");
    properties.put("listeners", listeners);
    properties.put("advertised.listeners", listeners);
    properties.put("listener.security.protocol.map", "CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT");
    properties.put("log.dirs", directory.resolve("data").toAbsolutePath().toString());
    properties.put("auto.create.topics.enable", "false");
    properties.put("default.replication.factor", replicas);
    properties.put("min.insync.replicas", inSync);
    properties.put("offsets.topic.replication.factor", replicas);
    properties.put("offsets.topic.num.partitions", "8");
    properties.put("transaction.state.log.replication.factor", replicas);
    properties.put("transaction.state.log.min.isr", inSync);
    properties.put("transaction.state.log.num.partitions", "16");
    properties.put("share.coordinator.state.topic.replication.factor", replicas);
    properties.put("share.coordinator.state.topic.min.isr", inSync);
    if (brokers.size() < 3) {
      // Reaches the transaction log, which a power loss could otherwise set back in mid-commit.
      properties.put("log.flush.interval.messages", "1");
    }
    properties.put("num.network.threads", "8");
    // These threads wait for the disk, as a lone broker syncs each batch.
    properties.put("num.io.threads", "24");
    properties.put("socket.send.buffer.bytes", "-1");
    properties.put("socket.receive.buffer.bytes", "-1");
    // Kafka's fixed 64 KB hold one packet of loopback, and TCP then stalls for 200 ms at a time.
    properties.put("replica.socket.receive.buffer.bytes", "-1");
    properties.put("socket.listen.backlog.size", "1024");
    // Each partition maps two index files; at Kafka's 10 MiB, 4,000 tables fill the page cache.
    properties.put("log.index.size.max.bytes", "131072");
    // Gives the disk back soon after the journal and staging are trimmed.
    properties.put("log.retention.check.interval.ms", "5000");
    properties.put("log.initial.task.delay.ms", "5000");
    properties.put("log.segment.delete.delay.ms", "5000");
    // A crash undoes a deletion of records until this has passed, so purge waits for as long.
    properties.put("log.flush.start.offset.checkpoint.interval.ms", "5000");
    properties.put("log.cleaner.dedupe.buffer.size", String.valueOf(16 << 20));
    properties.putAll(overrides);
    return properties;
  }
}

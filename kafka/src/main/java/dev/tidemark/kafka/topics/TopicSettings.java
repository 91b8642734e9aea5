package dev.tidemark.kafka.topics;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/** What Tidemark's topics are created with. Nothing is left to the broker's defaults. */
final class TopicSettings {
  static final int REPLICAS = 3;

  /**
   * Just under the largest request that a stock broker takes. It applies after compression, and an
   * update of a 32 MB row has two images.
   */
  static final int MESSAGE_BYTES = 96 << 20;

  /**
   * An entry of 12 bytes for each 4 KiB fills this only with the whole of a 1 GiB segment. The
   * stock 10 MB are mapped twice for each partition, which thousands of topics cannot afford.
   */
  static final String INDEX_BYTES = String.valueOf(3 << 20);

  private static final int STOCK_MESSAGE_BYTES = 1 << 20;

  private TopicSettings() {}

  static Map<String, String> common(int replicas) {
    Map<String, String> settings = new HashMap<>();
    settings.put(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);
    settings.put(TopicConfig.RETENTION_MS_CONFIG, "-1");
    settings.put(TopicConfig.RETENTION_BYTES_CONFIG, "-1");
    settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(MESSAGE_BYTES));
    // A broker refuses a record from a node whose clock is an hour fast, unless it uses its own.
    settings.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime");
    settings.put(TopicConfig.COMPRESSION_TYPE_CONFIG, "producer");
    settings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    settings.put(TopicConfig.SEGMENT_INDEX_BYTES_CONFIG, INDEX_BYTES);
    settings.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, replicas < REPLICAS ? "1" : "2");
    if (replicas < REPLICAS) {
      // One replica may be all there is, so only the disk can vouch for a write.
      settings.put(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1");
    }
    return settings;
  }

  /**
   * What an existing topic needs. An operator's own settings are kept, but for those under which an
   * acknowledged record could be lost.
   */
  static List<AlterConfigOp> changes(Map<String, String> wanted, Config found) {
    List<AlterConfigOp> changes = new ArrayList<>();
    wanted.forEach((name, value) -> {
      ConfigEntry entry = found.get(name);
      // Some hosts take this setting only when a topic is created, even if it would stay the same.
      boolean settled =
          name.equals(TopicConfig.CLEANUP_POLICY_CONFIG)
              && entry != null
              && value.equals(entry.value());
      if (!settled && (!isOwn(entry) || isWeaker(entry, value))) {
        changes.add(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET));
      }
    });
    String flush = TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG;
    ConfigEntry inSync = found.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
    if (inSync != null
        && isWeaker(inSync, wanted.getOrDefault(inSync.name(), "1"))
        && !wanted.containsKey(flush)) {
      // A second replica now vouches for each write, as the disk did before.
      changes.add(new AlterConfigOp(new ConfigEntry(flush, ""), AlterConfigOp.OpType.DELETE));
    }
    return changes;
  }

  /**
   * What the topic itself has for the wanted keys. Empty unless it is safe to write to as it is.
   */
  static Optional<Map<String, String>> ifSafe(Map<String, String> wanted, Config found) {
    Map<String, String> own = new HashMap<>();
    for (Map.Entry<String, String> setting : wanted.entrySet()) {
      ConfigEntry entry = found.get(setting.getKey());
      if (entry != null && isWeaker(entry, setting.getValue())) {
        return Optional.empty();
      } else if (isOwn(entry)) {
        own.put(setting.getKey(), value(found, setting.getKey()));
      }
    }
    return Optional.of(own).filter(_ -> areSet(found));
  }

  static int messageBytes(Map<String, String> settings) {
    String bytes = settings.get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
    return bytes == null ? STOCK_MESSAGE_BYTES : Integer.parseInt(bytes);
  }

  /** False for a topic that a broker made by itself, because a consumer asked for it too early. */
  static boolean areSet(Config found) {
    return isOwn(found.get(TopicConfig.RETENTION_MS_CONFIG));
  }

  private static boolean isOwn(@Nullable ConfigEntry entry) {
    return entry != null && entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG;
  }

  static boolean isWeaker(ConfigEntry found, String wanted) {
    return !wanted.equals(found.value())
        && switch (found.name()) {
          case TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG -> "1".equals(found.value());
          case TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG -> wanted.equals("false");
          case TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG -> wanted.equals("1");
          default -> false;
        };
  }

  /** Empty for a setting that a hosted service hides. */
  static String value(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null || entry.value() == null ? "" : entry.value();
  }

  static long number(String value, long otherwise) {
    return value.matches("-?[0-9]{1,18}") ? Long.parseLong(value) : otherwise;
  }
}

package dev.tidemark.kafka.topics;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_COMPACT;
import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.model.table.Capture;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Config;

/**
 * Gives compaction only to the topics of tables that can bear it, whatever was chosen for all new
 * topics. Safe to share between threads.
 */
public final class Compaction {
  private final Set<String> wanted = ConcurrentHashMap.newKeySet();
  private final Set<String> found = ConcurrentHashMap.newKeySet();

  /** Call before the topics of these tables are made. Any other is made without compaction. */
  public void expect(Collection<Capture> tables) {
    for (Capture table : tables) {
      include(wanted, table.placement().topic(), table.isCompacted());
    }
  }

  /** The settings that a user chose for new topics, as they apply to this one. */
  Map<String, String> settings(String topic, Map<String, String> chosen) {
    Map<String, String> settings = new HashMap<>(chosen);
    if (!wanted.contains(topic)) {
      settings.remove(CLEANUP_POLICY_CONFIG);
    } else if (!chosen.getOrDefault(CLEANUP_POLICY_CONFIG, "").contains(CLEANUP_POLICY_COMPACT)) {
      settings.put(CLEANUP_POLICY_CONFIG, CLEANUP_POLICY_COMPACT);
    }
    return settings;
  }

  /** Takes the topics that have just been made, and the settings of those that were there. */
  void see(Set<String> made, Map<String, Config> existing) {
    found.removeAll(made);
    existing.forEach((topic, config) -> include(found, topic, isOn(config)));
  }

  /** Why no table may start in the topic, as it was last seen. */
  Optional<String> refusal(String topic) {
    return Optional.of(topic)
        .filter(found::contains)
        .filter(_ -> !wanted.contains(topic))
        .map(
            ("the topic %s is compacted, which takes a primary key, the debezium format and"
                    + " compact = true; otherwise set its cleanup.policy to delete")
                ::formatted);
  }

  /** Kafka deletes no records from a topic that is only compacted, and does not say why. */
  public static void requireDeletable(Topics topics, Collection<String> names) {
    topics
        .maker()
        .configs(names)
        .forEach((topic, config) -> {
          if (TopicSettings.value(config, CLEANUP_POLICY_CONFIG).equals(CLEANUP_POLICY_COMPACT)) {
            throw new PipelineException(
                "cannot delete records from the compacted topic %s; set its cleanup.policy to [compact,delete] first"
                    .formatted(topic));
          }
        });
  }

  static boolean isOn(Config config) {
    return TopicSettings.value(config, CLEANUP_POLICY_CONFIG).contains(CLEANUP_POLICY_COMPACT);
  }

  private static void include(Set<String> topics, String topic, boolean member) {
    if (member) {
      topics.add(topic);
    } else {
      topics.remove(topic);
    }
  }
}

package dev.tidemark.kafka.topics;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.Clients;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.TopicDescription;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the topics that belong to other pipelines. A topic that users name need not begin with the
 * pipeline's name, so two pipelines can ask for the same one. While it is empty, only the other
 * pipeline's catalog shows that it is taken.
 */
final class OtherPipelines {
  private static final Logger LOG = LoggerFactory.getLogger(OtherPipelines.class);
  private static final String CATALOG_SUFFIX = new TopicNames("").of(Topic.CATALOG);

  private final Clients clients;
  private final Topics topics;
  private final Map<String, KafkaCatalog> catalogs = new HashMap<>();

  OtherPipelines(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
  }

  /**
   * A pipeline records a table's placement before it makes the topic, and the topic's id only
   * afterwards, so a placement is enough to own a topic that this pipeline has never {@code used}.
   */
  synchronized Set<String> owned(Collection<TopicDescription> found, Set<String> used) {
    String own = topics.names().pipeline();
    Set<String> owned = new HashSet<>();
    for (String name : found.isEmpty() ? Set.<String>of() : topics.list()) {
      if (!name.endsWith(CATALOG_SUFFIX) || name.equals(own + CATALOG_SUFFIX)) {
        continue;
      }
      String other = name.substring(0, name.length() - CATALOG_SUFFIX.length());
      KafkaCatalog catalog = catalogs.computeIfAbsent(other, this::catalogOf);
      try {
        var ids = catalog.ownedTopics();
        Set<String> wanted = new HashSet<>(new TopicNames(other).fixed());
        catalog.topics().forEach(table -> wanted.add(table.topic()));
        wanted.removeAll(used);
        found.stream()
            .filter(one -> wanted.contains(one.name()) || one.topicId().equals(ids.get(one.name())))
            .forEach(one -> owned.add(one.name()));
      } catch (PipelineException | DamagedDataException | IllegalStateException unreadable) {
        // It is denied to this user, damaged or newer. Its topics' records still speak for them.
        LOG.debug("{} was not read", name, unreadable);
      }
    }
    return owned;
  }

  /** It is only read, through this pipeline's clients, so nothing but the name matters. */
  private KafkaCatalog catalogOf(String pipeline) {
    KafkaOptions options = new KafkaOptions(pipeline, "", Map.of(), 1, false);
    return new KafkaCatalog(clients.brokerClients(), new Topics(options, clients));
  }
}

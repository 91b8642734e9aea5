package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.connection.RequiredRequests;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import dev.tidemark.kafka.protocol.connection.Trimmer;
import dev.tidemark.kafka.topics.TopicPolicy.Wish;
import dev.tidemark.model.table.Placement;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.DeleteTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Creates or adopts the topics that hold no table, of which a pipeline needs every one. */
record OwnTopics(Clients clients, Topics topics) {
  /**
   * Returns their ids, and throws unless all can be written to. One that has Tidemark's settings is taken to be its own.
   */
  Map<String, Uuid> ensure(List<NewTopic> wanted) {
    // A request to create them would wait for the controller, even if all exist.
    Set<String> present =
        clients.brokerClients().use(on -> TopicMetadata.present(on, TopicMaker.names(wanted)));
    TopicMaker.Outcome outcome =
        topics.maker().create(wanted.stream().filter(one -> !present.contains(one.name())).toList());
    List<NewTopic> existing = outcome.existing();
    wanted.stream().filter(one -> present.contains(one.name())).forEach(existing::add);
    Map<String, TopicDescription> found = topics.maker().awaitAll(TopicMaker.names(existing), _ -> true);
    TopicAdopter adopter = new TopicAdopter(clients, topics);
    List<TopicDescription> strange =
        adopter
            .changes(existing, name -> outcome.refusals().put(name, TopicMaker.denial(name)))
            .keySet()
            .stream()
            .map(found::get)
            .toList();
    for (String name : new ForeignTopicCheck(clients).begunByOthers(strange)) {
      outcome.refusals().put(name, TableTopicSet.foreignness(name) + "; " + TableTopicSet.REMEDY);
    }
    Map<String, String> refusals =
        outcome.refusals().isEmpty() ? adopter.adopt(existing, found) : outcome.refusals();
    if (!refusals.isEmpty()) {
      throw new PipelineException(refusals.values().iterator().next());
    }
    Map<String, Uuid> ids = new HashMap<>(outcome.created());
    found.forEach((name, topic) -> ids.put(name, topic.topicId()));
    return ids;
  }

}

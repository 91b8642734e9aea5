package dev.tidemark.kafka.topics;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;

/** Creates or adopts the topics that hold no table, of which a pipeline needs every one. */
record OwnTopics(Clients clients, Topics topics) {
  /**
   * Returns their ids, and throws unless all can be written to. One that has Tidemark's settings is
   * taken to be its own.
   */
  Map<String, Uuid> ensure(List<NewTopic> wanted) {
    // A request to create them would wait for the controller, even if all exist.
    Set<String> present =
        clients.brokerClients().use(on -> TopicMetadata.present(on, TopicMaker.names(wanted)));
    TopicMaker.Outcome outcome =
        topics
            .maker()
            .create(wanted.stream().filter(one -> !present.contains(one.name())).toList());
    List<NewTopic> existing = outcome.existing();
    wanted.stream().filter(one -> present.contains(one.name())).forEach(existing::add);
    Map<String, TopicDescription> found =
        topics.maker().awaitAll(TopicMaker.names(existing), _ -> true);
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

package dev.tidemark.kafka.topics;

import static dev.tidemark.kafka.topics.TopicSettings.number;
import static dev.tidemark.kafka.topics.TopicSettings.value;
import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.TopicConfig;

/** Finds settings of Kafka under which output or journal could be lost. It changes nothing. */
public final class SettingsCheck {
  private static final String TRANSACTION_LOG = "__transaction_state";
  private static final int NAMES_SHOWN = 3;

  /** {@code chosen} if it is the price of a bound on storage that an operator has set. */
  record Flaw(String effect, String setting, boolean chosen) {
    Flaw(String effect, String setting) {
      this(effect, setting, false);
    }
  }

  private static final Flaw COMPACTED =
      new Flaw("compaction removes records that counts depend on", "cleanup.policy=delete");
  private static final Flaw COMPACTED_TABLE =
      new Flaw(
          "compacted, which only a keyed debezium table with compact = true can bear",
          COMPACTED.setting());
  private static final Flaw NOT_COMPACTED =
      new Flaw(
          "not compacted, which is right if the table has no primary key, and otherwise means that the topic is older than that setting",
          "cleanup.policy=compact",
          true);

  private final Clients clients;
  private final Topics topics;

  public SettingsCheck(Clients clients, Topics topics) {
    this.clients = clients;
    this.topics = topics;
  }

  /** {@code compactable} are the topics of the tables that have {@code compact} set. */
  public List<Problem> check(
      Collection<String> kept, Map<String, String> chosenForOutput, Set<String> compactable) {
    topics.requireRequests();
    List<Problem> problems = new ArrayList<>();
    List<String> names = new ArrayList<>(kept);
    names.add(TRANSACTION_LOG);
    Map<String, TopicDescription> found = topics.maker().visible(names);
    checkBroker(found.containsKey(TRANSACTION_LOG), problems);
    Map<Flaw, List<String>> flawed = new LinkedHashMap<>();
    Map<String, Config> configs = new TreeMap<>(topics.maker().configs(found.keySet()));
    List<String> thin = new ArrayList<>();
    for (String name : configs.keySet()) {
      Config config = configs.get(name);
      int replicas = Replicas.of(requireNonNull(found.get(name)));
      if (replicas < topics.replicas()) {
        thin.add(name);
      }
      List<Flaw> flaws = durabilityFlaws(setting -> value(config, setting), replicas);
      if (!name.equals(TRANSACTION_LOG)) {
        boolean isOutput =
            !topics.names().isFixed(name) || name.equals(topics.names().of(Topic.EARLY));
        flaws.addAll(
            retentionFlaws(
                setting -> value(config, setting), isOutput && TopicSettings.areSet(config)));
      }
      if (compactable.contains(name) && !Compaction.isOn(config)) {
        flaws.add(NOT_COMPACTED);
      } else if (!compactable.contains(name)
          && !name.equals(TRANSACTION_LOG)
          && Compaction.isOn(config)) {
        flaws.add(topics.names().isFixed(name) ? COMPACTED : COMPACTED_TABLE);
      }
      flaws.forEach(flaw -> flawed.computeIfAbsent(flaw, _ -> new ArrayList<>()).add(name));
    }
    flawed.forEach((flaw, affected) -> problems.add(problem(flaw, affected)));
    if (!thin.isEmpty()) {
      problems.add(
          new Problem(
              listed(thin) + ": fewer than " + topics.replicas() + " replicas",
              "add replicas with kafka-reassign-partitions.sh; a running node does so for its own topics if it has ALTER on the cluster"));
    }
    checkChosen(chosenForOutput, problems);
    checkPolicy(problems);
    return problems;
  }

  /** Whether the topic has a retention of its own, or is compacted and should not be. */
  public boolean expires(String topic, boolean compactable) {
    return topics.maker().configs(List.of(topic)).values().stream()
        .anyMatch(config ->
            TopicSettings.areSet(config)
                && (!retentionFlaws(name -> value(config, name), true).isEmpty()
                    || (Compaction.isOn(config) && !compactable)));
  }

  private void checkPolicy(List<Problem> problems) {
    Optional<String> refusal = topics.policyRefusal();
    if (refusal.isPresent()) {
      problems.add(
          new Problem(
              "Kafka would refuse the pipeline's new topics: " + refusal.get(),
              "have its administrator allow that, or correct the topic.* keys in [kafka.properties]"));
    } else if (topics.messageBytes() < TopicSettings.MESSAGE_BYTES) {
      problems.add(
          Problem.note(
              "Kafka caps messages at %d MiB, so a row of over half that may fail its table"
                  .formatted(topics.messageBytes() >> 20),
              "put any column with such values in exclude_columns"));
    }
  }

  private void checkChosen(Map<String, String> chosen, List<Problem> problems) {
    int replicas = topics.replicas();
    Map<String, String> settings = TopicSettings.common(replicas);
    settings.putAll(chosen);
    List<Flaw> flaws = durabilityFlaws(name -> settings.getOrDefault(name, ""), replicas);
    flaws.addAll(retentionFlaws(name -> settings.getOrDefault(name, ""), true));
    for (Flaw flaw : flaws) {
      problems.add(
          new Problem(
              "new tables' topics: " + flaw.effect(),
              "in [kafka.properties], set " + KafkaOptions.TOPIC_PREFIX + flaw.setting(),
              false,
              flaw.chosen()));
    }
  }

  private void checkBroker(boolean hasTransactionLog, List<Problem> problems) {
    Collection<Node> brokers = topics.brokers();
    Config broker = new BrokerConfigs(clients, topics).ofAny().orElse(null);
    if (broker == null) {
      problems.add(
          Problem.note(
              "the brokers' own settings were not checked, only the topics'",
              "to check them too, grant DESCRIBE_CONFIGS on the cluster"));
      return;
    }
    long allowedMillis = number(value(broker, "transaction.max.timeout.ms"), Long.MAX_VALUE);
    if (allowedMillis < clients.settings().transactionTimeoutMillis()) {
      problems.add(
          new Problem(
              "the brokers allow transactions of only " + allowedMillis + " ms",
              "raise their transaction.max.timeout.ms to %d, or set transaction.timeout.ms in [kafka.properties]"
                  .formatted(clients.settings().transactionTimeoutMillis())));
    }
    if (hasTransactionLog) {
      return;
    }
    long replicas = number(value(broker, "transaction.state.log.replication.factor"), 0);
    if (replicas > brokers.size()) {
      problems.add(
          new Problem(
              "no transaction can start: its log needs %d brokers and there are %d"
                  .formatted(replicas, brokers.size()),
              "set the brokers' transaction.state.log.replication.factor and"
                  + " transaction.state.log.min.isr to at most "
                  + brokers.size()));
    } else if (replicas == 1 && !value(broker, "log.flush.interval.messages").equals("1")) {
      problems.add(
          new Problem(
              "a power loss could tear a commit, as the transaction log has one unflushed replica",
              "set the broker's log.flush.interval.messages=1, or use three brokers"));
    }
  }

  static List<Flaw> durabilityFlaws(Function<String, String> settings, int replicas) {
    List<Flaw> flaws = new ArrayList<>();
    if (settings.apply(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG).equals("true")) {
      flaws.add(
          new Flaw("a replica that is behind may lead", "unclean.leader.election.enable=false"));
    }
    boolean flushed = settings.apply(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG).equals("1");
    // A service that hides the setting has a rule of its own, such as a majority's consent.
    long inSync =
        Math.min(
            replicas, number(settings.apply(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG), replicas));
    if (inSync < 2 && !flushed) {
      flaws.add(
          new Flaw(
              "one broker's power loss can lose acknowledged records",
              replicas < TopicSettings.REPLICAS ? "flush.messages=1" : "min.insync.replicas=2"));
    }
    return flaws;
  }

  private static List<Flaw> retentionFlaws(Function<String, String> settings, boolean chosen) {
    List<Flaw> flaws = new ArrayList<>();
    if (number(settings.apply(TopicConfig.RETENTION_MS_CONFIG), -1) >= 0) {
      flaws.add(
          new Flaw(
              "records expire by age, and are then lost to late readers",
              "retention.ms=-1",
              chosen));
    }
    if (number(settings.apply(TopicConfig.RETENTION_BYTES_CONFIG), -1) >= 0) {
      flaws.add(
          new Flaw(
              "records expire by size, and are then lost to late readers",
              "retention.bytes=-1",
              chosen));
    }
    return flaws;
  }

  private static Problem problem(Flaw flaw, List<String> affected) {
    return new Problem(
        listed(affected) + ": " + flaw.effect(),
        "kafka-configs.sh --bootstrap-server BROKER --alter --topic %s --add-config %s"
            .formatted(affected.size() == 1 ? affected.getFirst() : "TOPIC", flaw.setting()),
        false,
        flaw.chosen());
  }

  static String listed(List<String> names) {
    String shown = String.join(", ", names.subList(0, Math.min(NAMES_SHOWN, names.size())));
    int others = names.size() - NAMES_SHOWN;
    return shown + (others > 0 ? " and " + others + " more" : "");
  }
}

package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fits topics' settings to what a hosted Kafka allows. No request tells its rules, so it is asked
 * which topics it would create, and none is. Safe to share between threads.
 */
final class TopicPolicy {
  private static final String TRIAL = "try out a topic's settings";
  private static final int PATIENCE_MILLIS = 3000;

  /** For this long, one unanswered trial stands for those of the other topics. */
  private static final Duration SILENCE = Duration.ofSeconds(30);

  /** Records would be lost without these, so a refusal of one is final. */
  private static final Set<String> ESSENTIAL =
      Set.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.RETENTION_MS_CONFIG,
          TopicConfig.RETENTION_BYTES_CONFIG);

  /** What to try for a setting, best first, before it is left to the broker. */
  private static final Map<String, List<Integer>> SUBSTITUTES =
      Map.of(
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG, List.of(20 << 20, 8 << 20, 4 << 20, 2 << 20),
          TopicConfig.SEGMENT_BYTES_CONFIG, List.of(50 << 20, 100 << 20),
          TopicConfig.SEGMENT_MS_CONFIG, List.of(600_000, 3_600_000, 14_400_000));

  /** Tidemark's own settings, and over them those that a user chose. */
  record Wish(Map<String, String> own, Map<String, String> chosen, int replicas) {
    /** With the settings that every topic has. */
    static Wish of(int replicas, Map<String, String> own, Map<String, String> chosen) {
      Map<String, String> settings = TopicSettings.common(replicas);
      settings.putAll(own);
      return new Wish(settings, chosen, replicas);
    }

    Map<String, String> all() {
      Map<String, String> all = new TreeMap<>(own);
      all.putAll(chosen);
      return all;
    }
  }

  /** The settings that such a topic would have in effect, or else why there would be none. */
  private record Answer(Config settings, @Nullable ApiException refusal) {}

  private final Clients clients;
  private final String unusedName;
  private final Map<Wish, Map<String, String>> fitted = new ConcurrentHashMap<>();
  private final Map<String, Map<String, String>> inEffect = new ConcurrentHashMap<>();
  private volatile long silentUntilNanos = System.nanoTime();

  TopicPolicy(Clients clients, String unusedName) {
    this.clients = clients;
    this.unusedName = unusedName;
  }

  /** Leaves out or replaces those of Tidemark's own settings that are not allowed. */
  Map<String, String> fit(Wish wish) {
    if (!fitted.containsKey(wish)) {
      fitted.put(wish, negotiate(wish));
    }
    return requireNonNull(fitted.get(wish));
  }

  /**
   * As above, but with no trial if the topic already has them all. A trial needs the controller,
   * which brokers may not reach for most of a minute after it has moved. Meanwhile a topic that is
   * safe keeps the settings that it has.
   */
  Map<String, String> fit(Wish wish, String topic, TopicMaker maker) {
    Map<String, String> all = wish.all();
    if (!fitted.containsKey(wish) && !all.equals(inEffect.get(topic))) {
      Config found = maker.configs(List.of(topic)).get(topic);
      if (found != null
          && all.keySet().stream()
              .allMatch(key -> TopicSettings.value(found, key).equals(all.get(key)))
          && TopicSettings.changes(all, found).isEmpty()) {
        inEffect.put(topic, all);
      } else if (found != null) {
        return TopicSettings.ifSafe(all, found)
            .filter(_ -> isControllerSilent(wish))
            .orElseGet(() -> fit(wish));
      }
    }
    return all.equals(inEffect.get(topic)) ? all : fit(wish);
  }

  /** Why Kafka would not create a topic with these settings. */
  Optional<ApiException> refusal(Map<String, String> settings, int replicas) {
    return Optional.ofNullable(ask(settings, replicas).refusal());
  }

  private boolean isControllerSilent(Wish wish) {
    if (System.nanoTime() - silentUntilNanos >= 0) {
      var brief = new CreateTopicsOptions().timeoutMs(PATIENCE_MILLIS);
      var answer = trial(wish.all(), wish.replicas(), brief).all().toCompletionStage();
      if (!Futures.await(
          TRIAL,
          answer
              .handle((_, failure) -> failure instanceof TimeoutException)
              .toCompletableFuture())) {
        return false;
      }
      silentUntilNanos = System.nanoTime() + SILENCE.toNanos();
    }
    return true;
  }

  private Map<String, String> negotiate(Wish wish) {
    Map<String, String> all = wish.all();
    if (allows(all, wish)) {
      return all;
    }
    Map<String, String> agreed = new TreeMap<>(all);
    agreed.keySet().removeIf(name -> !ESSENTIAL.contains(name) && !wish.chosen().containsKey(name));
    // A policy may demand a setting as well as forbid one, and this is the usual one.
    String inSync = TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
    if (!allows(agreed, wish)) {
      Map<String, String> essential = new TreeMap<>(agreed);
      agreed.put(inSync, requireNonNull(all.get(inSync)));
      if (!allows(agreed, wish)) {
        return essential;
      }
    }
    Config defaults = ask(agreed, wish.replicas()).settings();
    all.keySet().removeAll(agreed.keySet());
    all.forEach((name, value) -> {
      List<String> candidates = new ArrayList<>(List.of(value));
      SUBSTITUTES.getOrDefault(name, List.of()).forEach(other -> candidates.add(other.toString()));
      for (String candidate : candidates) {
        agreed.put(name, candidate);
        if (allows(agreed, wish)) {
          return;
        }
      }
      // Where the broker's own value is unsafe, the topic is better refused than made.
      ConfigEntry fallback = defaults.get(name);
      if (fallback == null
          || !TopicSettings.common(wish.replicas()).containsKey(name)
          || !TopicSettings.isWeaker(fallback, value)) {
        agreed.remove(name);
      }
    });
    return agreed;
  }

  /** A refusal for another cause, such as too few brokers, is left for the real request to meet. */
  private boolean allows(Map<String, String> settings, Wish wish) {
    ApiException refusal = ask(settings, wish.replicas()).refusal();
    return !(refusal instanceof PolicyViolationException
        || refusal instanceof InvalidRequestException
        || (refusal != null && refusal.getClass() == InvalidConfigurationException.class));
  }

  private CreateTopicsResult trial(
      Map<String, String> settings, int replicas, CreateTopicsOptions options) {
    NewTopic topic = new NewTopic(unusedName, 1, (short) replicas).configs(settings);
    return clients.admin().createTopics(List.of(topic), options.validateOnly(true));
  }

  private Answer ask(Map<String, String> settings, int replicas) {
    var result = trial(settings, replicas, new CreateTopicsOptions());
    ApiException refusal = Futures.refusal(TRIAL, result.all()).orElse(null);
    boolean shown = Futures.refusal(TRIAL, result.config(unusedName)).isEmpty();
    return new Answer(
        shown ? Futures.await(TRIAL, result.config(unusedName)) : new Config(List.of()), refusal);
  }
}

package dev.tidemark.cli;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** A broker's plug-in with limits like those of hosted services, chosen by the pipeline's name. */
public final class HostedPolicy implements CreateTopicPolicy {
  private static final Set<String> EDITABLE =
      Set.of(
          "cleanup.policy",
          "max.message.bytes",
          "message.timestamp.type",
          "retention.bytes",
          "retention.ms");
  private static final Map<String, Long> FLOORS =
      Map.of("segment.bytes", 50L << 20, "segment.ms", 600_000L, "min.insync.replicas", 1L);

  @Override
  public void validate(RequestMetadata request) {
    String topic = request.topic();
    request
        .configs()
        .forEach((name, value) -> {
          boolean allowed =
              switch (name) {
                case "max.message.bytes" -> Long.parseLong(value) <= 8 << 20;
                case "retention.ms" -> !topic.startsWith("expiring.") || !value.equals("-1");
                default ->
                    EDITABLE.contains(name)
                        || (topic.startsWith("floors.")
                            && FLOORS.containsKey(name)
                            && Long.parseLong(value) >= FLOORS.get(name));
              };
          if (!allowed && !topic.startsWith("__")) {
            throw new PolicyViolationException(name + " may not be " + value);
          }
        });
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}

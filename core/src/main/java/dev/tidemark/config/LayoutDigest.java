package dev.tidemark.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Names what a config says about shards, topics and partitions, so that the catalog can tell an
 * edit of those from a restart. The catalog stores it, so a config must give the same in every
 * release.
 */
public final class LayoutDigest {
  private LayoutDigest() {}

  public static String of(Config config) {
    return digest(facts(config));
  }

  /** As {@link #of}, but an edit of {@code copy = false} changes it too. */
  public static String withCopying(Config config) {
    Set<String> facts = facts(config);
    facts.addAll(config.eventsTopics().rulesOfCopying());
    return digest(facts);
  }

  private static Set<String> facts(Config config) {
    Set<String> facts = new TreeSet<>();
    facts.add("shards " + (config.shardsAreSet() ? config.shards() : 0));
    facts.add("format " + config.output().format().name());
    facts.add("topic " + config.topics().fallback().text());
    config.source().include().patterns().forEach(pattern -> facts.add("include " + pattern));
    config.source().exclude().patterns().forEach(pattern -> facts.add("exclude " + pattern));
    config
        .tables()
        .forEach((section, table) ->
            facts.add("table " + table.format().name() + " " + table.partitions() + " " + section));
    config
        .topics()
        .templates()
        .forEach((section, topic) -> facts.add("topic " + topic.text() + " " + section));
    config
        .ignoresDrops()
        .forEach((section, ignores) -> facts.add("ignore " + ignores + " " + section));
    return facts;
  }

  private static String digest(Set<String> facts) {
    return UUID.nameUUIDFromBytes(String.join("\0", facts).getBytes(UTF_8)).toString();
  }
}

package dev.tidemark.simulator;

import dev.tidemark.config.Config;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.List;

/** What a seed chooses before anything runs. */
record Setup(
    Config config,
    String toml,
    boolean grows,
    List<TableName> names,
    int nodes,
    double keyedRate,
    int rows,
    long chunkBytes,
    long mergerBudgetBytes,
    int splitBytes,
    boolean canTruncate,
    boolean ignoresDrops) {
  /** A batch of this size holds one row. */
  static final int TINY_BATCH_BYTES = 40;

  private static final int LARGE_ROWS = 100;

  static Setup draw(World world, boolean secrets) {
    int shards = 1 + world.random.nextInt(3);
    boolean debezium = world.chance(0.2);
    StringBuilder toml =
        new StringBuilder(
            """
            name = "simulated"
            shards = %d
            [source]
            url = "store://127.0.0.1:1"
            [kafka]
            bootstrap = "127.0.0.1:2"
            [copy]
            chunk_mb = 0.001
            [output]
            format = "%s"
            """
                .formatted(shards, debezium ? "debezium" : "json"));
    boolean ignoresDrops = debezium && world.chance(0.3);
    if (debezium && world.chance(0.5)) {
      toml.append("truncate_events = true\n");
    }
    List<TableName> names = new ArrayList<>();
    // Only tables that are far smaller than a chunk, and wait together, are read in batches.
    boolean manyTiny = world.chance(0.15);
    // And only tables of many chunks are scanned.
    boolean large = !manyTiny && world.chance(0.2);
    for (int count = manyTiny ? 6 : 1 + world.random.nextInt(3); count > 0; count--) {
      names.add(new TableName("public", "t" + count));
      if (world.chance(0.3)) {
        toml.append(
            "[tables.\"%s\"]\npartitions = %d\n"
                .formatted(names.getLast(), shards + extraLanes(world)));
      }
    }
    toml.append("[tables.\"public.*\"]\n");
    if (ignoresDrops) {
      toml.append("on_drop = \"ignore\"\n");
    }
    toml.append(
        world.pick(
            List.of(
                "", "on_schema_change = \"copy\"\n", "on_schema_change = \"evolve_silently\"\n")));
    if (secrets) {
      toml.append("exclude_columns = [\"%s\"]\n".formatted(Secrets.LISTED));
    }
    world.failureRate = world.pick(List.of(0.0, 0.0, 0.001, 0.005));
    world.stallRate = world.pick(List.of(0.0, 0.002, 0.01));
    return new Setup(
        Config.parse(toml.toString()),
        toml.toString(),
        false,
        names,
        1 + world.random.nextInt(3),
        ignoresDrops ? 1 : large ? 0.6 : 0.3,
        large ? LARGE_ROWS : world.pick(List.of(6, 20, 60)),
        manyTiny ? 3000 : large ? 60 : world.pick(List.of(60L, 200L, 1000L)),
        world.pick(List.of(600L, 1L << 20, 1L << 20, 1L << 20)),
        world.pick(List.of(TINY_BATCH_BYTES, 1 << 20)),
        !debezium,
        ignoresDrops);
  }

  /** Beyond one for each shard. */
  private static int extraLanes(World world) {
    return world.pick(List.of(0, 0, 1, 3));
  }

  /** For {@link PartitionTrees}. It names no tables, as those come and go. */
  static Setup drawFamilies(World world) {
    int shards = 1 + world.random.nextInt(3);
    boolean debezium = world.chance(0.7);
    boolean ignoresDrops = debezium && world.chance(0.4);
    // The leaves share their topic, which has one partition for each shard.
    int lanes = 1 + world.random.nextInt(shards);
    String patterns =
        """
        tables."public.t*" = { topic = "simulated.leaves", partitions = %1$d }
        tables."public.rest" = { topic = "simulated.leaves", partitions = %1$d }
        """
            .formatted(lanes);
    String toml =
        """
        name = "simulated"
        shards = %d
        source.url = "store://127.0.0.1:1"
        kafka.bootstrap = "127.0.0.1:2"
        output.format = "%s"
        output.topic = "simulated.{root}"
        output.truncate_events = %b
        tables."public.*".partitions = %d
        tables."public.*".on_drop = "%s"
        %s
        """
            .formatted(
                shards,
                debezium ? "debezium" : world.pick(List.of("json", "arrow")),
                debezium && world.chance(0.5),
                lanes,
                ignoresDrops ? "ignore" : "delete",
                debezium && world.chance(0.3) ? patterns : "");
    world.failureRate = world.pick(List.of(0.0, 0.0, 0.001, 0.005));
    world.stallRate = world.pick(List.of(0.0, 0.002, 0.01));
    return new Setup(
        Config.parse(toml),
        toml,
        false,
        List.of(),
        1 + world.random.nextInt(3),
        1,
        16,
        world.pick(List.of(60L, 1000L)),
        1 << 20,
        world.pick(List.of(TINY_BATCH_BYTES, 1 << 20)),
        !debezium,
        ignoresDrops);
  }

  /** Whether the leaves have their topic by their own names, and not by their root's. */
  boolean hasTopicByPattern() {
    return config.topics().sectionOf(new TableName("public", "rest")).isPresent();
  }

  /** For a run with {@link Growing}. */
  Setup edited(String text) {
    return new Setup(
        Config.parse(text),
        text,
        true,
        names,
        nodes,
        keyedRate,
        rows,
        chunkBytes,
        mergerBudgetBytes,
        splitBytes,
        canTruncate,
        ignoresDrops);
  }

  /** With an events topic for every table, or for none. */
  Setup withEvents(boolean wanted) {
    String line = "output.events = true\n";
    String bare = toml.replace(line, "").replace("[output]\nevents = true\n", "[output]\n");
    String text =
        !wanted
            ? bare
            : hasFamilies() ? line + bare : bare.replace("[output]\n", "[output]\nevents = true\n");
    return withToml(text);
  }

  private Setup withToml(String text) {
    return new Setup(
        Config.parse(text),
        text,
        grows,
        names,
        nodes,
        keyedRate,
        rows,
        chunkBytes,
        mergerBudgetBytes,
        splitBytes,
        canTruncate,
        ignoresDrops);
  }

  /** For one with events topics: with or without copies of the tables. */
  Setup copying(boolean copies) {
    String bare = toml.replaceAll("(output\\.)?copy = false\n", "");
    String text =
        copies ? bare : bare.replaceAll("(?m)^(output\\.)?events = true\n", "$0$1copy = false\n");
    return withToml(text);
  }

  boolean copies() {
    return !toml.contains("copy = false");
  }

  boolean hasEvents() {
    return config.eventsTopics().areWanted();
  }

  boolean allowsTruncateEvents() {
    return toml.contains("truncate_events = true");
  }

  boolean hasLargeTables() {
    return rows == LARGE_ROWS;
  }

  boolean hasFamilies() {
    return names.isEmpty();
  }
}

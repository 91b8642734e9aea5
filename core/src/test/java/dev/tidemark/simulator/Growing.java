package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.model.mark.Mark;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** An operator who raises the shards in the storm, and then restarts the nodes one by one. */
final class Growing {
  static final String WIDER = "wider.";

  private Growing() {}

  /** Only the oracle of families follows a table that moves, so only those get more partitions. */
  static void edit(Setup setup, Broker broker, Consumer<Setup> deploy) {
    World world = broker.world;
    int shards = setup.config().shards() + 1 + world.random.nextInt(2);
    Setup more = setup.edited(setup.toml().replaceFirst("shards = \\d+", "shards = " + shards));
    String wider =
        Pattern.compile("partitions = (\\d+)")
            .matcher(more.toml())
            .replaceAll(found -> "partitions = " + (Integer.parseInt(found.group(1)) + 1));

    if (!setup.hasFamilies() || setup.hasTopicByPattern()) {
      world.count("more shards");
      deploy.accept(more);
    } else if (setup.canTruncate()) {
      world.count("more partitions");
      deploy.accept(setup.edited(wider));
    } else {
      deploy.accept(more);
      onceDone(
          more,
          broker,
          () -> {
            world.count("more partitions in another topic");
            deploy.accept(setup.edited(wider.replace("simulated.{root}", WIDER + "{root}")));
          });
    }
  }

  private static void onceDone(Setup setup, Broker broker, Runnable then) {
    if (broker.binding != null && isDone(setup, broker)) {
      then.run();
    } else {
      broker.world.after(200, () -> onceDone(setup, broker, then));
    }
  }

  static void restartInTurn(World world, List<SimulatedNode> nodes, Consumer<Host> replace) {
    for (SimulatedNode node : List.copyOf(nodes)) {
      world.after(
          world.random.nextInt(2000),
          () -> {
            if (nodes.contains(node)) {
              replace.accept(node.host);
            }
          });
    }
  }

  static boolean isDone(Setup setup, Broker broker) {
    Shards shards = broker.binding.history().shards();
    return (shards == null ? broker.firstShards : shards.placed()) == setup.config().shards();
  }

  /** A consumer must know of a shard before it has a lane. */
  static void checkJournaled(Broker broker, Batch batch) {
    if (broker.oracle.excuses.anyLoss()
        || broker.binding == null
        || broker.binding.history().seqBase() > 0) {
      return;
    }
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Marked(long _, Mark.ForTable mark)) {
        int highest = Collections.max(mark.placement().shards());
        if (highest >= broker.firstShards) {
          broker.world.count("mark for an added shard");
          Oracle.require(
              broker.shards.stream().allMatch(shard -> shard.reportedShards > highest),
              "a report lacks the shard of %s",
              mark);
        }
      }
    }
  }
}

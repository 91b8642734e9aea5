package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.acceptance.process.Deed;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import dev.tidemark.acceptance.source.Postgres;
import dev.tidemark.checker.evidence.Causes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/**
 * Faults in combination. The draws follow from the set-up and the system property {@code seed}, and
 * each storm prints its own.
 */
final class Storms {
  /** What is done to the source during an outage. */
  private enum Act {
    TRUNCATE,
    ADD_COLUMN,
    ADD_FILLED_COLUMN,
    CRASH_SOURCE,
    /** Only while every node is dead. */
    DISCARD_LOG,
    /** This and the rest need PostgreSQL. */
    SWAP_NAMES,
    /** Takes a table's replica identity away, and gives it back before the outage ends. */
    REFUSE_BRIEFLY,
    /** The same, but gives it back once the nodes are at work again. */
    REFUSE,
    BUILD_INDEX
  }

  private static final List<Table> REFUSED =
      List.of(Table.PARCELS, Table.PINGS, Table.PEOPLE, Table.HEAP, Table.TIES);

  private static final Map<Table, Table> SWAPPED =
      Map.of(Table.HEAP, Table.EMPTIED, Table.EMPTIED, Table.HEAP);

  private static final List<Fault> AFTERSHOCKS =
      List.of(Fault.KILL_MERGER, Fault.FREEZE_MERGER, Fault.KILL_RELAY, Fault.FREEZE_COORDINATOR);

  /**
   * A table has this name in the middle of a swap. Its retired lane stays in the reports, so lost
   * log gives it a gap too, which reaches back to its last table.
   */
  private static final String PASSING_NAME = "public.swapping";

  private final Cluster cluster;
  private final Injector injector;
  private final Database database;
  private final Writers writers;
  private final History history;
  private final Random random;
  private final List<Table> refused = new ArrayList<>();
  private long firstSwapPos = Long.MAX_VALUE;

  Storms(Cluster cluster, Injector injector, Database database, Writers writers) {
    this.cluster = cluster;
    this.injector = injector;
    this.database = database;
    this.writers = writers;
    history = cluster.operator.history();
    random = new Random(history.setup.toString().hashCode() + Long.getLong("seed", 0));
  }

  void atRandom(JsonNode status) throws Exception {
    Outage outage = pick(Outage.possibleIn(history.setup));
    List<Act> acts =
        new ArrayList<>(
            EnumSet.range(
                Act.TRUNCATE, database instanceof Postgres ? Act.BUILD_INDEX : Act.DISCARD_LOG));
    acts.remove(Act.DISCARD_LOG);
    Collections.shuffle(acts, random);
    acts.subList(1 + random.nextInt(4), acts.size()).clear();
    if (outage == Outage.NODES_DEAD) {
      acts.add(random.nextInt(acts.size() + 1), Act.DISCARD_LOG);
    }
    // A bulky trial has just begun a copy. In any other, this gives the storm reads to meet.
    if (!history.setup.bulky() && random.nextBoolean()) {
      injector.resnapshot(Table.RESHAPED, Table.HEAP, Table.PARCELS);
      database.awaitRead(Table.HEAP);
    }
    rage(outage, acts, status);
    // The store's cursor outlasts its log, and vouches for its history. A dropped slot cannot.
    if (database instanceof Postgres
        && acts.containsAll(List.of(Act.DISCARD_LOG, Act.CRASH_SOURCE))) {
      injector.acceptGap();
    }
    injector.inject(pick(AFTERSHOCKS), cluster.awaitNodes());
    relent();
  }

  /** Only small tables are read again, so this storm is short. */
  void brief(JsonNode status) throws Exception {
    refused.add(refuse(Table.PEOPLE));
    rage(Outage.NODES_FROZEN, List.of(Act.SWAP_NAMES, Act.BUILD_INDEX), status);
    relent();
  }

  private void rage(Outage outage, List<Act> acts, JsonNode status) throws Exception {
    Operator.announce(history.setup, outage + " " + acts, status);
    Deed deeds =
        () -> {
          for (Act act : acts) {
            perform(act, status);
            Time.sleepMillis(200 + random.nextInt(800));
          }
        };
    outage.around(deeds, cluster, status, random);
    cluster.brokers.awaitWhole();
  }

  /** An excuse lasts until every table is live, so that is awaited and later storms have none. */
  private void relent() throws Exception {
    for (Table table : refused) {
      setIdentity(table, "FULL");
    }
    refused.clear();
    if (history.causes.anyOpen()) {
      // Waiting for live gives up on a failed table, so each must first have mended itself.
      long pos = database.position();
      Time.await(
          "no table to be failed",
          () -> {
            JsonNode status = cluster.awaitNodes();
            return Operator.reachedPos(status) >= pos
                && Operator.states(status).noneMatch("failed"::equals);
          });
      injector.recover();
    }
  }

  private void perform(Act act, JsonNode status) throws Exception {
    switch (act) {
      case TRUNCATE -> injector.inject(Fault.TRUNCATE, status);
      case ADD_COLUMN -> injector.inject(Fault.ADD_COLUMN, status);
      case ADD_FILLED_COLUMN -> {
        history.disturb(database.position(), Table.RESHAPED);
        injector.addFilledColumn(Table.RESHAPED);
      }
      case CRASH_SOURCE -> injector.inject(Fault.CRASH_SOURCE, status);
      case DISCARD_LOG -> {
        excuseFrom(Operator.reachedPos(status), Causes.Kind.LOST_LOG, Table.values());
        if (firstSwapPos != Long.MAX_VALUE) {
          history.causes.excuse(Causes.Kind.LOST_LOG, PASSING_NAME, firstSwapPos, Long.MAX_VALUE);
        }
        injector.discardLog();
      }
      case SWAP_NAMES -> {
        firstSwapPos = Math.min(firstSwapPos, database.position());
        excuseFrom(database.position(), Causes.Kind.UNPUBLISHED, Table.HEAP, Table.EMPTIED);
        writers.swap(Table.HEAP, Table.EMPTIED, history);
        // A replica identity goes with its table, and so must be given back under the other name.
        refused.replaceAll(table -> SWAPPED.getOrDefault(table, table));
      }
      case REFUSE_BRIEFLY -> {
        Table table = refuse(pick(REFUSED));
        Time.sleepMillis(500);
        setIdentity(table, "FULL");
      }
      case REFUSE -> refused.add(refuse(pick(REFUSED)));
      case BUILD_INDEX -> ((Postgres) database).queueBehindIndexBuild();
    }
  }

  private Table refuse(Table table) throws Exception {
    excuseFrom(database.position(), Causes.Kind.UNPUBLISHED, table);
    setIdentity(table, "DEFAULT");
    return table;
  }

  private void setIdentity(Table table, String identity) throws Exception {
    writers.betweenWrites(() -> ((Postgres) database).setIdentity(table, identity));
  }

  private void excuseFrom(long pos, Causes.Kind cause, Table... tables) {
    history.disturb(pos, tables);
    history.excuse(cause, pos, Long.MAX_VALUE, tables);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

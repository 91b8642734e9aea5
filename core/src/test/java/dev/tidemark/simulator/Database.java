package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.Timeline;
import dev.tidemark.source.gate.Occasion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The simulated source's state. A commit is logged first and becomes visible later, in any order. A
 * table's changes are logged only if it was published when they were made.
 */
final class Database {
  record Commit(long pos, long txid, long micros, List<Consumer<LogListener>> entries) {}

  /** A table's true content from some position on. */
  record Truth(Map<Slice, Long> counts, List<Integer> key) {
    static final Truth ABSENT = new Truth(Map.of(), List.of());
  }

  /** A row that a change took away or added. */
  record Half(Slice image, boolean added) {
    static List<Half> of(Slice before, Slice after) {
      return Stream.of(new Half(before, false), new Half(after, true))
          .filter(half -> half.image() != null)
          .toList();
    }
  }

  /** What one transaction did to a table, whether or not the log has it. */
  record Write(long txid, List<Integer> key, List<Half> halves) {}

  /** A truncate that was logged. */
  record Truncate(TableName table, int history, long pos) {}

  /** A relation was truncated under this name, or has left it. */
  record Wipe(TableName table, long relation, long pos, long micros) {}

  /**
   * After a restart, the source vouches for its log only up to {@code fromPos}. No history had gone
   * beyond {@code toPos} by then.
   */
  record Doubt(long micros, long fromPos, long toPos) {}

  /** Enough to restore the database, slot included. */
  record Backup(
      List<Relation> relations,
      List<Commit> log,
      long pos,
      long txid,
      long confirmed,
      long confirmedByTail,
      long catalogReach,
      long seqBase,
      Timeline timeline,
      NavigableMap<Long, Integer> ancestry) {}

  final World world;
  final World.Bell changed;
  final StoredPages pages = new StoredPages();

  /** Is told of each mark of a scan that only compares. */
  Consumer<StoredScan> onCompared = _ -> {};

  final LaneFunctions laneFunctions = new LaneFunctions();
  final List<Relation> relations = new ArrayList<>();
  final TreeMap<Long, Commit> log = new TreeMap<>();
  final TreeSet<Long> running = new TreeSet<>();
  final List<Connection> connections = new ArrayList<>();

  /** One entry for each history that the source has had. */
  final List<Map<TableName, TreeMap<Long, Truth>>> histories = new ArrayList<>();

  private final Map<Integer, Map<TableName, NavigableMap<Long, Write>>> writes = new HashMap<>();

  /** The names that had a table before any table was started. */
  private final Set<TableName> firstNames = new HashSet<>();

  /** For each history: which one made its commits above each position. */
  private final List<NavigableMap<Long, Integer>> ancestries =
      new ArrayList<>(List.of(new TreeMap<>(Map.of(-1L, 0))));

  /** When each of these last happened; negative if it never has. */
  long crashedMicros = -1;

  long expiredMicros = -1;
  long restoredMicros = -1;
  final Map<TableName, Long> alteredMicros = new HashMap<>();
  final Map<TableName, Long> truncatedMicros = new HashMap<>();
  final Set<Truncate> truncates = new LinkedHashSet<>();

  /** The halves of writes that are the old row of an update, whose new row is the next half. */
  final Set<Half> updated = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The names whose lanes may be emptied, for DDL or as their records have expired. */
  final Set<TableName> recopied = new HashSet<>();

  /** When a table that was started by page last got a new file. */
  final Map<TableName, Long> rewrittenMicros = new HashMap<>();

  final Departures departures;
  final List<Wipe> wipes = new ArrayList<>();
  final List<ArrivalTrigger.Announced> arrivals = new ArrayList<>();
  final List<ArrivalOracle.Owed> owed = new ArrayList<>();
  final List<Doubt> doubts = new ArrayList<>();

  boolean anyStarted;
  boolean hasSecrets;

  /** Whether rows with a few copies are emitted in parts, as those with millions really are. */
  boolean emitsInParts;

  boolean migrates;
  boolean secretsMoved;

  boolean triggerFailed;
  String identity = "first";
  long pos = 100;
  long confirmed = -1;

  /** Above it, every commit is {@linkplain #logRoutine routine}. */
  long quietPos;

  /** What a tail last confirmed. It outlasts the log, but not the slot. */
  long confirmedByTail;

  /** A crash can take the slot back to here, so the log is kept from here on. */
  long savedSlot = Long.MAX_VALUE;

  /** A confirmed position that the log itself tells of. It outlasts a slot's going back. */
  long notedPos;

  long downUntil;
  int crashes;
  private final Map<Long, Integer> crashesByScan = new HashMap<>();

  /** As {@code Session#noteCatalogReach}. */
  long catalogReach;

  long seqBase;

  /** The run that began with the last restore that was no promotion of the primary's standby. */
  long partedBoot;

  Timeline timeline = new Timeline(1, Map.of());

  private final NavigableMap<Long, Integer> historiesByBoot = new TreeMap<>(Map.of(0L, 0));
  private final UndecodedCommits undecoded = new UndecodedCommits(this);
  private long nextTxid = 1000;
  private long nextId = 1;

  Database(World world) {
    this.world = world;
    changed = world.new Bell();
    departures = new Departures(world);
    histories.add(new TreeMap<>());
  }

  long newId() {
    return nextId++;
  }

  long begin() {
    running.add(nextTxid);
    return nextTxid++;
  }

  long log(long txid, List<Consumer<LogListener>> entries) {
    quietPos = logRoutine(txid, entries);
    return pos;
  }

  /** For plain writes and heartbeats, which take no table out of its state. */
  long logRoutine(long txid, List<Consumer<LogListener>> entries) {
    boolean lost = undecoded.strikes(pos);
    pos += 1 + world.random.nextInt(3);
    if (lost) {
      quietPos = pos;
      return pos;
    }
    log.put(pos, new Commit(pos, txid, micros(), undecoded.tell(entries)));
    changed.fire();
    return pos;
  }

  /** The last three digits are the present history, so the oracle knows that of every commit. */
  long micros() {
    return world.wallMillis() * 1000 + histories.size() - 1;
  }

  /** The present one. */
  int history() {
    return histories.size() - 1;
  }

  static int historyOf(long commitMicros) {
    return (int) (commitMicros % 1000);
  }

  /**
   * A report's last commit may be one that two histories share, while its position lies beyond
   * their fork. The run of the source that its merger was reading then tells them apart.
   */
  int historyOf(long commitMicros, long boot) {
    return Math.max(historyOf(commitMicros), historiesByBoot.floorEntry(boot).getValue());
  }

  /** The history that made what this one has at that position. */
  int makerOf(int history, long at) {
    return ancestries.get(history).lowerEntry(at).getValue();
  }

  void edit(List<Occasion.Edit> edits) {
    List<Consumer<LogListener>> entries = new ArrayList<>();
    for (Occasion.Edit edit : edits) {
      for (Relation table : relations) {
        if (table.id == edit.relation()) {
          Columns columns = Columns.of(table);
          entries.add(
              table.published ? columns.defined(edit, false) : columns.definedQuietly(edit));
        }
      }
    }
    long txid = begin();
    log(txid, entries);
    running.remove(txid);
  }

  Token token() {
    return new Token(nextTxid, List.copyOf(running));
  }

  Optional<Relation> find(TableName name) {
    return relations.stream().filter(relation -> relation.name.equals(name)).findFirst();
  }

  /** Notes what the table with this name holds at the present position. */
  void recordTruth(TableName name) {
    if (!anyStarted) {
      firstNames.add(name);
    }
    Truth truth = find(name).map(r -> new Truth(r.counts(), r.shape().key())).orElse(Truth.ABSENT);
    histories.getLast().computeIfAbsent(name, _ -> new TreeMap<>()).put(pos, truth);
  }

  /** The last commit has taken all of the relation's rows from this name. */
  void recordWipe(TableName name, Relation relation) {
    wipes.add(new Wipe(name, relation.id, pos, micros()));
    world.trace(wipes.getLast());
  }

  /** By position, the writes to whichever table had this name. */
  NavigableMap<Long, Write> writes(int history, TableName name) {
    return writes
        .computeIfAbsent(history, _ -> new HashMap<>())
        .computeIfAbsent(name, _ -> new TreeMap<>());
  }

  /** As above, with those that the history has taken over from earlier ones. */
  NavigableMap<Long, Write> allWrites(int history, TableName name) {
    return stitched(history, maker -> writes(maker, name));
  }

  /** By position, all that the table has held in that history. */
  NavigableMap<Long, Truth> truths(int history, TableName name) {
    return stitched(history, maker -> histories.get(maker).getOrDefault(name, new TreeMap<>()));
  }

  private <T> NavigableMap<Long, T> stitched(int history, IntFunction<NavigableMap<Long, T>> made) {
    NavigableMap<Long, T> all = new TreeMap<>();
    ancestries
        .get(history)
        .forEach((fromPos, maker) -> {
          all.tailMap(fromPos, false).clear();
          all.putAll(made.apply(maker).tailMap(fromPos, false));
        });
    return all;
  }

  /** The position before the first announcement of this name, if that is below {@code at}. */
  OptionalLong firstArrival(int history, TableName name, long at) {
    return arrivals.stream()
        .filter(arrival -> makerOf(history, arrival.afterPos() + 1) == arrival.history())
        .filter(arrival -> arrival.table().equals(name) && arrival.afterPos() < at)
        .mapToLong(ArrivalTrigger.Announced::afterPos)
        .findFirst();
  }

  /** Whether any table of this name has, in any history. */
  boolean hasHadAKey(TableName name) {
    return histories.stream()
        .flatMap(history -> history.getOrDefault(name, new TreeMap<>()).values().stream())
        .anyMatch(truth -> !truth.key().isEmpty());
  }

  /**
   * Whether a table that has had this name was dropped or detached, or a restore has undone one.
   */
  boolean hasLostATable(TableName name) {
    return restoredMicros >= 0
        || departures.from(name).findAny().isPresent()
        || wipes.stream()
            .filter(wipe -> wipe.table().equals(name))
            .anyMatch(wipe -> departures.of(wipe.relation()).findAny().isPresent());
  }

  /** Whether a table has left this name, or was truncated under it. */
  boolean hasRenamed(TableName name) {
    return wipes.stream().anyMatch(wipe -> wipe.table().equals(name));
  }

  boolean isLate(TableName name) {
    return !firstNames.contains(name);
  }

  /** What the table held at this position of that history. */
  Truth truth(int history, TableName name, long at) {
    Map.Entry<Long, Truth> entry =
        histories.get(makerOf(history, at)).getOrDefault(name, new TreeMap<>()).floorEntry(at);
    return entry == null ? Truth.ABSENT : entry.getValue();
  }

  /** Ends all connections and open transactions. What was logged becomes visible. */
  void crash() {
    crashes++;
    crashedMicros = micros();
    doubt();
    downUntil = world.now() + world.random.nextInt(500);
    List.copyOf(connections).forEach(Connection::kill);
    running.clear();
    relations.replaceAll(Relation::copy);
  }

  /** As VACUUM FULL does, this moves every row and logs nothing. */
  void rewrite(Relation relation) {
    relation.file = newId();
    if (pages.askedFor.contains(relation.id)) {
      rewrittenMicros.put(relation.name, micros());
    }
  }

  /** A page that is not known costs a copy by page as much as a rewrite does. */
  void noteLookUp() {
    if (pages.lookUpsFail) {
      world.count("pages not known");
      relations.stream()
          .filter(relation -> pages.askedFor.contains(relation.id))
          .forEach(relation -> rewrittenMicros.put(relation.name, micros()));
    }
  }

  /**
   * Now and then it crashes, or its tables are rewritten, at this point, which other faults seldom
   * hit.
   */
  void noteStored(StoredScan scan) {
    boolean shared = scan.file() == 0;
    if (scan.compares()) {
      onCompared.accept(scan);
    }
    if (!shared && world.chance(0.02)) {
      relations.forEach(this::rewrite);
    } else if (!shared && world.chance(0.01)) {
      world.after(0, this::crash);
    }
    if (scan.byPage()) {
      world.count("scan by page for a repair");
    }
    if (shared) {
      world.count("scan of a keyless repair stored");
    } else if (crashesByScan.computeIfAbsent(scan.read(), _ -> crashes) < crashes) {
      world.count("scan resumed after a crash");
    }
  }

  /** Drops the log that nobody has confirmed. The slot is void, or gone altogether. */
  void expireLog() {
    List.copyOf(connections).stream().filter(c -> c.tailing).forEach(Connection::kill);
    log.clear();
    expiredMicros = micros();
    confirmed = -1;
    confirmedByTail = pos % 2 == 0 ? confirmedByTail : 0;
  }

  void doubt() {
    long furthest = doubts.isEmpty() ? pos : Math.max(pos, doubts.getLast().toPos());
    doubts.add(new Doubt(micros(), confirmedByTail, furthest));
  }

  Backup backUp() {
    while (undecoded.isUntold()) {
      edit(List.of());
    }
    List<Relation> copies = relations.stream().map(Relation::copy).toList();
    return new Backup(
        copies,
        List.copyOf(log.values()),
        pos,
        nextTxid,
        confirmed,
        confirmedByTail,
        catalogReach,
        seqBase,
        timeline,
        ancestries.getLast());
  }

  /** About half of all backups stand for a standby that lagged, and is now promoted. */
  void restore(Backup backup) {
    restore(backup, backup.txid() % 2 == 0);
  }

  void restore(Backup backup, boolean promoted) {
    crash();
    undecoded.forget();
    restoredMicros = micros();
    partedBoot = promoted && backup.timeline().equals(timeline) ? partedBoot : 1L + crashes;
    relations.clear();
    backup.relations().forEach(relation -> relations.add(relation.copy()));
    log.clear();
    backup.log().forEach(commit -> log.put(commit.pos(), commit));
    pos = backup.pos();
    world.trace("restored to " + pos);
    nextTxid = backup.txid();
    confirmed = backup.confirmed();
    confirmedByTail = backup.confirmedByTail();
    if (Catalog.isOfEarlierEpoch(backup.catalogReach(), Catalog.epochOf(catalogReach))) {
      // It vouches for no position of the present epoch.
      doubts.add(new Doubt(micros(), 0, doubts.getLast().toPos()));
    }
    catalogReach = backup.catalogReach();
    seqBase = backup.seqBase();
    doubt();
    timeline = backup.timeline();
    if (promoted) {
      world.count("promotion");
      Map<Integer, Long> forks = new HashMap<>(timeline.forks());
      forks.put(timeline.id(), pos);
      timeline = new Timeline(histories.size() + 1, forks);
    }
    ancestries.add(new TreeMap<>(backup.ancestry()));
    ancestries.getLast().put(pos, histories.size());
    historiesByBoot.put(1L + crashes, histories.size());
    histories.add(new TreeMap<>());
    relations.forEach(relation -> recordTruth(relation.name));
  }
}

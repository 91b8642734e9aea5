package dev.tidemark.follow.relay;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Epochs;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Primary;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Notices that the source no longer has the log that the journal was made from, because it was
 * restored or replaced, and then starts a new epoch.
 *
 * <p>Each shard's last batch names a transaction. The source must have that very transaction at
 * that position. Nothing is sent before that is known, as it could fill a hole in the journal with
 * another history's changes. The journal is read before the tail opens, so that another relay's
 * newer batches cannot make the source look short.
 *
 * <p>If a restarted source cannot send those transactions again, only two things vouch for it: a
 * timeline that descends from the journal's, or its slot. The gap then begins no later than the
 * last confirmation that it knows of, since a backup can be promoted too. With neither, it looks
 * just like a restored backup, and is taken for one.
 *
 * <p>A failover that lost commits is told apart by its timeline, which says where the two logs
 * part. Positions may not fall within an epoch, so the new log is passed over up to the journal's
 * furthest head, and all from the fork to there becomes a gap, which a repair then closes.
 */
final class RestoreDetector {
  private static final int WAIT_MILLIS = 100;

  /**
   * A new primary passes the journal's head about as soon as it has taken as many writes as were
   * lost. If that takes longer than this, it is treated as restored, so that output moves again.
   */
  private static final long OVERTAKE_MICROS = 30_000_000;

  private final List<Head> heads = new ArrayList<>();
  private final List<Integer> shardEpochs = new ArrayList<>();
  private final Set<Long> boots = new HashSet<>();
  private final Catalog catalog;
  private final Optional<Catalog.Binding> bound;
  private final NavigableMap<Long, Long> expectedStamps = new TreeMap<>();
  private List<Head> undone = List.of();
  private int journalEpoch;
  private long provedPos;

  RestoreDetector(Catalog catalog, JournalWriter journal) {
    this.catalog = catalog;
    this.bound = catalog.binding();
    for (int shard = 0; shard < journal.shards(); shard++) {
      Optional<Batch> any = journal.last(shard).flatMap(BatchParser::parseIfIntact);
      shardEpochs.add(any.map(batch -> batch.lineage().epoch()).orElse(0));
      journalEpoch = Math.max(journalEpoch, shardEpochs.getLast());
      Optional<Batch> last =
          any.filter(batch -> Epochs.shareHistory(batch.lineage().epoch(), epoch()));
      last.ifPresent(batch -> boots.add(batch.lineage().boot()));
      heads.add(last.map(Head::of).orElse(Head.NONE));
    }
  }

  /** The latest primary on record. A binding of 0.4.0 has none, but its journal has a timeline. */
  Optional<Primary> primary() {
    int relayed = heads.stream().mapToInt(Head::timeline).max().orElse(0);
    return bound.map(binding ->
        binding.timeline() == 0 ? new Primary(binding.identity(), relayed, "") : binding.primary());
  }

  /** What each shard's batches are to say about their history. */
  List<Batch.Lineage> lineages(Catalog.Binding binding, LogTail tail) {
    boolean firstRun = binding.revision() == 0 && binding.boot() == tail.boot();
    return IntStream.range(0, heads.size())
        .mapToObj(shard ->
            (Epochs.shareHistory(binding.epoch(), epoch()) ? heads.get(shard) : Head.NONE)
                .lineage(
                    binding.epoch(),
                    tail,
                    !undone.isEmpty(),
                    provedPos,
                    firstRun,
                    journaledPos(shard, tail))
                .journaled(
                    hasForgotten(shard, binding, tail) ? Batch.Lineage.FORGOTTEN_HISTORY : 0))
        .toList();
  }

  /** A position of an earlier history does not say how far this shard must have come. */
  private long journaledPos(int shard, LogTail tail) {
    return isOfEarlierHistory(tail, shardEpochs.get(shard)) ? 0 : tail.confirmedAtLeast();
  }

  /** Whether the source knows a history that came after the shard's, and the catalog was lost. */
  private boolean hasForgotten(int shard, Catalog.Binding binding, LogTail tail) {
    int last = shardEpochs.get(shard);
    return last != 0
        && !Epochs.shareHistory(binding.epoch(), last)
        && Epochs.hasLaterHistory(Catalog.epochOf(tail.catalogReach()), last)
        && Epochs.lostCatalogs(binding.epoch()) > Epochs.lostCatalogs(last);
  }

  /** Returns the binding under which this tail may be compared, and then relayed. */
  Catalog.Binding open(String address, LogTail tail) {
    Catalog.Binding binding = bound.orElse(null);
    if (binding != null && !binding.admits(address, tail.identity())) {
      throw new WrongSourceException(binding.address(), address);
    }
    catalog.expect(tail.catalogReach());
    // What was read may be out of date by now, and must then not begin an epoch.
    bound.ifPresent(this::bind);
    if (binding == null && catalog.binding().isPresent()) {
      throw new SourceException("another node bound the source first");
    }
    if (binding == null || !mayContinue(binding, tail)) {
      return beginEpoch(address, tail, epoch());
    }
    undone = heads.stream().filter(head -> head.forkPos(tail) != 0).toList();
    heads.stream()
        .filter(head -> head.pos() > tail.start() && head.forkPos(tail) == 0)
        .forEach(head -> expectedStamps.put(head.pos(), head.stamp()));
    if (binding.boot() == tail.boot()) {
      provedPos = binding.provedPos();
    } else if (heads.stream().allMatch(head -> isProved(head, tail))) {
      // An earlier run's batch may still land above these, and the log may be gone by then.
      provedPos = heads.stream().mapToLong(Head::pos).max().orElseThrow();
    } else {
      // Zero would say that all is proved.
      provedPos = Math.max(1, tail.confirmedAtLeast());
    }
    // An unknown binding means that the catalog was lost and rebuilt, so it may lack routes, and
    // a table's changes would be dropped without a trace. A new epoch has every table repaired.
    int epoch = binding.isUnknown() ? Epochs.renewed(epoch()) : epoch();
    return revise(binding, address, epoch, tail, binding.boot(), binding.provedPos());
  }

  /** Records that this run has passed every comparison, as the proof may not be there later. */
  Catalog.Binding accept(Catalog.Binding binding, LogTail tail) {
    return revise(binding, binding.address(), binding.epoch(), tail, tail.boot(), provedPos);
  }

  /** Whether the source has the journal's history, unless its stamps say otherwise. */
  private boolean mayContinue(Catalog.Binding binding, LogTail tail) {
    boolean same = binding.isUnknown() || binding.identity().equals(tail.identity());
    return same
        && journalEpoch <= binding.epoch()
        && heads.stream().allMatch(head -> mayHave(tail, head, binding));
  }

  private boolean mayHave(LogTail tail, Head head, Catalog.Binding binding) {
    if (head.isForeignTo(tail) || (head.forkPos(tail) == 0 && head.pos() > tail.end())) {
      return false;
    }
    return binding.boot() == tail.boot()
        || isProved(head, tail)
        || (!isOfEarlierHistory(tail, binding.epoch())
            && (head.isAncestorOf(tail)
                || (!head.equals(Head.NONE) && tail.confirmedBefore() != 0)));
  }

  /**
   * Such a backup has a slot and a timeline too. The source is told of a history before any table
   * starts in it, though not by releases before 0.5.0.
   */
  private static boolean isOfEarlierHistory(LogTail tail, int epoch) {
    return Catalog.isOfEarlierHistory(tail.catalogReach(), epoch);
  }

  /**
   * A log that has one head has the earlier ones too. A shard with no head may have come any
   * distance, so only a run that has been relayed before is known to have its changes.
   */
  private boolean isProved(Head head, LogTail tail) {
    if (head.equals(Head.NONE)) {
      return boots.contains(tail.boot());
    }
    return heads.stream()
        .filter(other -> other.pos() >= head.pos() && other.forkPos(tail) == 0)
        .anyMatch(other -> other.boot() == tail.boot() || other.pos() > tail.start());
  }

  /** The epoch is above any in the journal, which a catalog that has gone back may not know of. */
  private Catalog.Binding beginEpoch(String address, LogTail tail, int lastEpoch) {
    int epoch = Epochs.afterRestore(lastEpoch, journalEpoch);
    return bind(
        new Catalog.Binding(
            address,
            tail.identity(),
            epoch,
            0,
            tail.timeline().id(),
            tail.server(),
            tail.boot(),
            0,
            History.UNBROKEN));
  }

  private Catalog.Binding revise(
      Catalog.Binding last, String address, int epoch, LogTail tail, long boot, long proved) {
    IntFunction<Catalog.Binding> next =
        revision ->
            new Catalog.Binding(
                address,
                tail.identity(),
                epoch,
                revision,
                tail.timeline().id(),
                tail.server(),
                boot,
                proved,
                last.history());
    return next.apply(last.revision()).equals(last) ? last : bind(next.apply(last.revision() + 1));
  }

  private Catalog.Binding bind(Catalog.Binding next) {
    if (!catalog.bind(next).equals(next)) {
      throw new SourceException("another node bound the source first");
    }
    return next;
  }

  /**
   * If the source has restarted since the journal was written, reads the log up to the journal's
   * heads and compares. Returns whether it did, and so used the tail up.
   */
  boolean compare(Catalog.Binding binding, LogTail tail) {
    if (expectedStamps.isEmpty() || boots.equals(Set.of(tail.boot()))) {
      return false;
    }
    LogListener comparer = new BeginListener(begin -> check(binding, tail, begin));
    while (!expectedStamps.isEmpty()) {
      tail.poll(comparer, WAIT_MILLIS);
    }
    return true;
  }

  /** Returns the position after which to relay. After a fork, it reads the tail up to there. */
  long start(Catalog.Binding binding, LogTail tail) {
    Head furthest = undone.stream().max(Comparator.comparingLong(Head::pos)).orElse(null);
    if (furthest == null) {
      return tail.start();
    }
    // The wait is timed by the log itself, so that it goes on if another relay takes over.
    long[] reached = {tail.start()};
    long[] promotedMicros = {Long.MAX_VALUE};
    LogListener skipper =
        new BeginListener(begin -> {
          reached[0] = begin.pos();
          if (begin.pos() > furthest.forkPos(tail) && begin.pos() <= furthest.pos()) {
            promotedMicros[0] = Math.min(promotedMicros[0], begin.commitMicros());
            if (begin.commitMicros() - promotedMicros[0] > OVERTAKE_MICROS) {
              throw restored(binding, tail);
            }
          }
        });
    while (reached[0] <= furthest.pos()) {
      tail.poll(skipper, WAIT_MILLIS);
    }
    return reached[0];
  }

  /**
   * An operator's requests must not go with the log that is passed over. A merger passes over all
   * that is older than the relay if its shard has no batch of this history.
   */
  void repeatRequests(Catalog.Binding binding, LogTail tail, long start) {
    boolean headless = !Epochs.shareHistory(binding.epoch(), epoch()) || heads.contains(Head.NONE);
    long passedPos = headless && bound.isPresent() ? Math.max(start, tail.end()) : start;
    if (passedPos > tail.start()) {
      tail.repeatRequests(passedPos);
    }
  }

  private void check(Catalog.Binding binding, LogTail tail, Entry.Begin begin) {
    if (expectedStamps.isEmpty() || begin.pos() < expectedStamps.firstKey()) {
      return;
    }
    if (!Map.entry(begin.pos(), begin.stamp()).equals(expectedStamps.pollFirstEntry())) {
      throw restored(binding, tail);
    }
  }

  /** Begins a new epoch, in which the next relay starts. */
  private SourceException restored(Catalog.Binding binding, LogTail tail) {
    beginEpoch(binding.address(), tail, binding.epoch());
    return new SourceException("the source was restored; every table will be copied again");
  }

  private int epoch() {
    return bound.map(Catalog.Binding::epoch).orElse(0);
  }
}

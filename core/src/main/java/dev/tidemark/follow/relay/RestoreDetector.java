package dev.tidemark.follow.relay;

import static java.util.stream.Collectors.toSet;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.follow.journal.HaltedException;
import dev.tidemark.follow.journal.Halts;
import dev.tidemark.follow.journal.History;
import dev.tidemark.follow.journal.JournalWriter;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Primary;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Notices that the source no longer has the log that the journal was made from, because it was
 * restored or replaced, and then halts the pipeline.
 *
 * <p>Each shard's last batch names a transaction. The source must have that very transaction at
 * that position. Nothing is sent before that is known, as it could fill a hole in the journal with
 * another history's changes. The journal is read before the tail opens, so that another relay's
 * newer batches cannot make the source look short.
 *
 * <p>If a restarted source cannot send those transactions again, only two things vouch for it: a
 * timeline that descends from the journal's, or its slot. The gap then begins no later than the
 * last confirmation that it knows of, since a backup can be promoted too. With neither, it looks
 * just like a restored backup, and only an operator can tell.
 *
 * <p>A failover that lost commits is told apart by its timeline, which says where the two logs
 * part. Positions may not fall within an epoch, so the new log is passed over up to the journal's
 * furthest head, and all from the fork to there becomes a gap, which a repair then closes. If the
 * standby was from before the epoch, that is all of the epoch.
 *
 * <p>The slot also keeps a restore of Kafka from doing harm unseen: it sends the lost batches
 * again, or shows that they were confirmed. Once it is dropped or its log has expired, a gap could
 * hide records that consumers have had. So unless the journal is known to be whole, only an
 * operator can let that gap pass.
 */
final class RestoreDetector {
  private static final int WAIT_MILLIS = 100;

  /** Zero would say that all is proved. */
  private static final long NOTHING_PROVED = 1;

  private static final Halt RESTORED =
      Halt.ofAll("the source was restored, and lacks transactions that were captured");

  private final List<Head> heads = new ArrayList<>();

  private final Catalog catalog;
  private final JournalWriter journal;
  private final Optional<Catalog.Binding> bound;
  private final NavigableMap<Long, Long> expectedStamps = new TreeMap<>();
  private List<Head> undone = List.of();
  private int journalEpoch;
  private long provedPos;
  private boolean predatesEpoch;

  RestoreDetector(Catalog catalog, JournalWriter journal) {
    this.catalog = catalog;
    this.journal = journal;
    this.bound = catalog.binding();
    bound.ifPresent(binding -> Halts.heed(binding, Halt::isOfAll));
    Optional<Shards> shards = bound.map(binding -> binding.history().shards());
    if (shards.filter(now -> now.journaled() != journal.shards()).isPresent()) {
      throw new SourceException("the pipeline has been given more shards");
    }

    // Nothing has been emitted from the journal of a shard that has had no merger.
    for (int shard = 0; shard < shards.map(Shards::merged).orElse(journal.shards()); shard++) {
      Optional<Batch> any = journal.last(shard).flatMap(BatchParser::parseIfIntact);
      journalEpoch = Math.max(journalEpoch, any.map(batch -> batch.lineage().epoch()).orElse(0));
      Optional<Batch> last = any.filter(batch -> batch.lineage().epoch() == epoch());

      heads.add(last.map(Head::of).orElse(Head.NONE));
    }
  }

  /** The latest primary on record. Where the binding has none, the journal has a timeline. */
  Optional<Primary> primary() {
    int relayed = heads.stream().mapToInt(Head::timeline).max().orElse(0);
    return bound.map(binding ->
        binding.timeline() == 0 ? new Primary(binding.identity(), relayed, "") : binding.primary());
  }

  /** What each shard's batches are to say about their history. */
  List<Batch.Lineage> lineages(Catalog.Binding binding, LogTail tail) {
    boolean isNew = binding.history().isNew();
    boolean forked = predatesEpoch || !undone.isEmpty();
    // What was confirmed in an earlier epoch does not say how far a shard must have come in this.
    long journaledPos = isNew ? 0 : tail.confirmedAtLeast();
    return IntStream.range(0, journal.shards())
        .mapToObj(shard -> heads.get(shard < heads.size() ? shard : 0))
        .map(head -> head.lineage(binding.epoch(), tail, forked, provedPos, isNew, journaledPos))
        .toList();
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
    if (binding == null || (binding.history().isNew() && !isUnspoilt(binding, tail))) {
      if (binding != null && tail.predates(binding.history().seqBase())) {
        // The epoch's debts rest on tables as this source may never have had them.
        throw halt(binding.with(tail.identity()), RESTORED);
      }
      return beginEpoch(address, tail);
    }
    if (!binding.history().isNew()) {
      uncoverHeads(binding.boot(), tail);
    }
    predatesEpoch =
        binding.boot() != tail.boot()
            && !heads.stream().allMatch(head -> isProved(head, tail))
            // The source is told of an epoch before any table starts in it.
            && Catalog.isOfEarlierEpoch(tail.catalogReach(), binding.epoch());
    Optional<Halt> loss = loss(binding, tail);
    if (loss.isPresent()) {
      // A command may reach the database by another address, and then knows it by its identity.
      throw halt(binding.with(tail.identity()), loss.get(), tail.start());
    }
    undone = heads.stream().filter(head -> head.forkPos(tail) != 0).toList();
    // What was confirmed in an earlier epoch says nothing of this one's positions.
    long vouchedPos = predatesEpoch ? NOTHING_PROVED : confirmedPos(tail);
    if (couldHideLostBatches(binding.history(), tail)
        && journal.mayHaveGoneBack(tail.confirmedAtLeast())) {
      var doubt = new Halt(Halt.MAY_HAVE_GONE_BACK, List.of(), new Halt.Unproved(vouchedPos));
      throw halt(binding, doubt, tail.start());
    }
    heads.stream()
        .filter(head -> head.pos() > tail.start() && head.forkPos(tail) == 0)
        .forEach(head -> expectedStamps.put(head.pos(), head.stamp()));
    if (binding.boot() == tail.boot()) {
      provedPos = binding.provedPos();
    } else if (heads.stream().allMatch(head -> isProved(head, tail))) {
      // An earlier run's batch may still land above these, and the log may be gone by then.
      provedPos = heads.stream().mapToLong(Head::pos).max().orElseThrow();
    } else {
      provedPos = vouchedPos;
    }
    return revise(binding, address, tail, binding.boot(), binding.provedPos());
  }

  /** A journal that ends below what was confirmed is known to be lost, which its merger reports. */
  private boolean couldHideLostBatches(History history, LogTail tail) {
    return !history.isNew()
        && history.askedPos() != tail.start()
        && heads.stream()
            .anyMatch(head -> tail.confirmedAtLeast() <= head.pos() && head.pos() < tail.start());
  }

  /** Records that this run has passed every comparison, as the proof may not be there later. */
  Catalog.Binding accept(Catalog.Binding binding, LogTail tail) {
    return revise(binding, binding.address(), tail, tail.boot(), provedPos);
  }

  /** Throws if another relay has begun since. After a failover, the old primary cannot tell. */
  void requireLatest(LogTail tail) {
    tail.requireLatest();
    if (catalog.binding().filter(now -> now.boot() == tail.boot()).isEmpty()) {
      throw new SourceException(
          "another relay reads a later run of the source, so this one restarts");
    }
  }

  /** Records that the journal can now be compared, and is about to have something to lose. */
  void introduced(Catalog.Binding accepted) {
    if (accepted.history().isNew()) {
      bind(accepted.with(accepted.history().with(accepted.history().seqBase(), false)));
    }
  }

  /**
   * A relay that was held up can append old batches after its successor's. Every shard has had all
   * that the source was told, so a head below that is such a batch, and the true one lies under it.
   * A promoted standby was told less, so there any batch of an earlier run than the bound one may
   * be.
   */
  private void uncoverHeads(long boundBoot, LogTail tail) {
    long confirmed = tail.confirmedAtLeast();
    for (int shard = 0; shard < heads.size(); shard++) {
      Head last = heads.get(shard);
      if (last.pos() < confirmed || last.equals(Head.NONE)) {
        uncover(shard, tail, head -> head.pos() >= confirmed);
      } else if (last.forkPos(tail) != 0 && last.boot() != boundBoot) {
        uncover(shard, tail, head -> head.pos() > last.pos());
      }
    }
  }

  private void uncover(int shard, LogTail tail, Predicate<Head> isTrue) {
    journal
        .newestFirst(shard)
        .flatMap(batch -> BatchParser.parseIfIntact(batch).stream())
        .filter(batch -> batch.lineage().epoch() == epoch())
        .map(Head::of)
        // One that is further than the tail is a successor's.
        .filter(head -> head.pos() <= tail.end() || head.boot() != tail.boot())
        .filter(isTrue)
        .findFirst()
        .ifPresent(head -> heads.set(shard, head));
  }

  /** The runs of the source that the heads are of. */
  private Set<Long> boots() {
    return heads.stream().filter(head -> !head.equals(Head.NONE)).map(Head::boot).collect(toSet());
  }

  /** Whether no other run of the source can have written batches of this epoch. */
  private boolean isUnspoilt(Catalog.Binding binding, LogTail tail) {
    return binding.identity().equals(tail.identity())
        && binding.boot() == tail.boot()
        && journalEpoch <= binding.epoch();
  }

  /** Empty if the source has the journal's history, unless its stamps say otherwise. */
  private Optional<Halt> loss(Catalog.Binding binding, LogTail tail) {
    if (!binding.identity().equals(tail.identity())) {
      return Optional.of(Halt.ofAll("the source has been replaced by another database"));
    }
    if (journalEpoch > binding.epoch()) {
      return Optional.of(Halt.ofAll("the catalog in Kafka has gone back to an earlier epoch"));
    }
    if (heads.stream().anyMatch(head -> head.isLostIn(tail))) {
      return Optional.of(RESTORED);
    }
    List<Head> unproved =
        heads.stream()
            .filter(head -> binding.boot() != tail.boot() && !isProved(head, tail))
            .toList();
    // A backup has a slot too, so only a promotion is repaired.
    if (predatesEpoch && heads.stream().noneMatch(head -> head.isAncestorOf(tail))) {
      return Optional.of(RESTORED);
    }
    return unproved.stream().allMatch(head -> head.isVouchedForBy(tail))
        ? Optional.empty()
        : Optional.of(
            new Halt(
                "the source has restarted, and nothing shows that it still has the history that was captured",
                List.of(),
                new Halt.Unproved(confirmedPos(tail))));
  }

  private static long confirmedPos(LogTail tail) {
    return Math.max(NOTHING_PROVED, tail.confirmedAtLeast());
  }

  /**
   * A log that has one head has the earlier ones too. A shard with no head may have come any
   * distance, so only a run that has been relayed before is known to have its changes.
   */
  private boolean isProved(Head head, LogTail tail) {
    if (head.equals(Head.NONE)) {
      return boots().contains(tail.boot());
    }
    return heads.stream()
        .filter(other -> other.pos() >= head.pos() && other.forkPos(tail) == 0)
        .anyMatch(other -> other.boot() == tail.boot() || other.pos() > tail.start());
  }

  /** No entry has been journaled in the present epoch, if there is one, so this costs nothing. */
  private Catalog.Binding beginEpoch(String address, LogTail tail) {
    heads.replaceAll(_ -> Head.NONE);
    History history = bound.map(Catalog.Binding::history).orElse(History.FIRST);
    return bind(
        new Catalog.Binding(
            address,
            tail.identity(),
            Math.max(epoch(), journalEpoch) + 1,
            bound.map(last -> last.revision() + 1).orElse(0),
            tail.timeline().id(),
            tail.server(),
            tail.boot(),
            0,
            history.with(history.seqBase(), true).with(null)));
  }

  private Catalog.Binding revise(
      Catalog.Binding last, String address, LogTail tail, long boot, long proved) {
    IntFunction<Catalog.Binding> next =
        revision ->
            new Catalog.Binding(
                address,
                tail.identity(),
                last.epoch(),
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
    if (expectedStamps.isEmpty() || boots().equals(Set.of(tail.boot()))) {
      return false;
    }
    tail.gates().skim();
    LogListener comparer = new BeginListener(begin -> check(binding, begin));
    while (!expectedStamps.isEmpty()) {
      tail.poll(comparer, WAIT_MILLIS);
    }
    return true;
  }

  /** Returns the position after which to relay. After a fork, it reads the tail up to there. */
  long start(LogTail tail) {
    Head furthest = undone.stream().max(Comparator.comparingLong(Head::pos)).orElse(null);
    if (furthest == null) {
      return tail.start();
    }
    long[] reached = {tail.start()};
    tail.gates().skim();
    LogListener skipper = new BeginListener(begin -> reached[0] = begin.pos());
    while (reached[0] <= furthest.pos()) {
      tail.growTowards(furthest.pos());
      tail.poll(skipper, WAIT_MILLIS);
    }
    return reached[0];
  }

  /**
   * An operator's requests must not go with the log that is passed over. A merger passes over all
   * that is older than the relay if its shard has no batch of this history.
   */
  void repeatRequests(LogTail tail, long start) {
    boolean headless = bound.isPresent() && heads.contains(Head.NONE);
    long passedPos = headless ? Math.max(start, tail.end()) : start;
    if (passedPos > tail.start()) {
      tail.repeatRequests(passedPos);
    }
  }

  private void check(Catalog.Binding binding, Entry.Begin begin) {
    if (expectedStamps.isEmpty() || begin.pos() < expectedStamps.firstKey()) {
      return;
    }
    if (!Map.entry(begin.pos(), begin.stamp()).equals(expectedStamps.pollFirstEntry())) {
      throw halt(binding, RESTORED);
    }
  }

  private HaltedException halt(Catalog.Binding binding, Halt halt) {
    return halt(binding, halt, 0);
  }

  /**
   * Only on the binding that was judged, as another relay may have seen a proof that is now gone.
   */
  private HaltedException halt(Catalog.Binding binding, Halt halt, long gapEnd) {
    Halt both = binding.halt().map(earlier -> earlier.and(halt)).orElse(halt);
    bind(binding.with(binding.history().with(both).askingAbout(gapEnd)));
    return new HaltedException(both);
  }

  private int epoch() {
    return bound.map(Catalog.Binding::epoch).orElse(0);
  }
}

package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.KnownIssue;
import dev.tidemark.bytes.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A partition goes back, aborted records fill it up again, and then those are deleted. */
class RefilledHoleTest {
  private static final Destination TOPIC = new Destination("p.public.t", 0);
  private static final Destination EARLY = new Destination("p.early", 0);

  private enum Stored {
    RECORD,
    COMMIT,
    ABORT
  }

  private final Kafka kafka = new Kafka();

  @Test
  void aHoleThatOneOwnerHasSeenIsKnownToTheNext() {
    kafka.loseTheLastCommit();
    kafka.abort(5);
    assertThat(takeOver().tables()).containsExactly("public.t");
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(new Holes(Set.of(TOPIC.topic()), Set.of("public.t"), false));
  }

  @Test
  void aHoleThatNoOwnerHasSeenIsKnownToTheNext() {
    kafka.loseTheLastCommit();
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void abortedRecordsThatAreDeletedAreNoHole() {
    kafka.abort(5);
    assertThat(takeOver()).isEqualTo(Holes.NONE);
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void deletedAbortedRecordsThatNoOwnerHasSeenAreNoHole() {
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void deletedAbortedRecordsAreNoHoleAfterAnElectionThatAnOwnerHasSeen() {
    kafka.elections++;
    assertThat(takeOver()).isEqualTo(Holes.NONE);
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  @KnownIssue("an election that loses nothing cannot be told from one that does")
  void deletedAbortedRecordsAreNoHoleAfterAnElectionThatNoOwnerHasSeen() {
    kafka.elections++;
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void anUnknownCountOfElectionsExcusesNothing() {
    kafka.saved.next().replaceAll((_, at) -> at.after(0));
    kafka.loseTheLastCommit();
    kafka.elections = 0;
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void aHoleThatIsFilledExactlyIsKnownToo() {
    kafka.loseTheLastCommit();
    kafka.abort(1);
    kafka.deleteAll();

    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void aHoleThatIsFilledExactlyIsKnownThoughKafkaHasLostTheIntent() {
    Offsets withoutIntent = kafka.saved;
    kafka.loseTheLastCommit();
    kafka.abort(1);
    kafka.saved = withoutIntent;
    kafka.stayDownBeyondTheRetention();

    assertThat(takeOver().tables()).containsExactly("public.t");
    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void aLongOutageWithNoElectionIsNoHole() {
    kafka.stayDownBeyondTheRetention();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aLongOutageSparesAPartitionThatARunningOwnerHadSeenExpire() {
    kafka.deleteAll();
    runIdle();
    kafka.elections++;
    kafka.stayDownBeyondTheRetention();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aLongOutageSparesAPartitionThatATakeoverHadSeenExpire() {
    kafka.deleteAll();
    assertThat(takeOver()).isEqualTo(Holes.NONE);
    kafka.elections++;
    kafka.stayDownBeyondTheRetention();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aPartitionThatHadExpiredIsInDoubtAgainOnceItHasHadACommit() {
    kafka.deleteAll();
    runIdle();
    commitOneRecord();
    runIdle();
    kafka.elections++;
    kafka.stayDownBeyondTheRetention();

    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void anExpiredPartOfATransactionThatMayBeTornIsAHoleToEachOwner() {
    kafka.abortWithAManifest(5);
    kafka.deleteAll();

    assertThat(takeOver().tables()).containsExactly("public.t");
    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void anExpiredPartIsAHoleInAPartitionWithNoSavedOffset() {
    kafka.saved.next().clear();
    kafka.abortWithAManifest(5);
    kafka.deleteAll();

    assertThat(takeOver().tables()).containsExactly("public.t");
    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void anAbortedPartIsNoHoleIfOnlyEarlierRecordsHaveExpired() {
    kafka.deleteAll();
    kafka.abortWithAManifest(5);
    assertThat(takeOver()).isEqualTo(Holes.NONE);
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aHoleThatIsFilledAsFarAsAnOwnerHadSeenIsStillAHole() {
    kafka.abort(5);
    assertThat(takeOver()).isEqualTo(Holes.NONE);
    kafka.log.subList(4, 10).clear();
    kafka.loseTheLastCommit();
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void anIdlePartitionMayExpireAndGetANewLeaderInAShortOutage() {
    kafka.elections++;
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void anIntentEndsOnceAnOwnerHasFoundTheMarker() {
    kafka.intend();
    kafka.elections++;
    assertThat(takeOver()).isEqualTo(Holes.NONE);
    kafka.elections++;
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void abortedRecordsInAPartitionThatHadExpiredWholeAreNoHole() {
    kafka.deleteAll();
    kafka.abort(5);

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void committedRecordsBeyondTheSavedOffsetShowOlderCheckpointsToEachOwner() {
    kafka.log.addAll(List.of(Stored.RECORD, Stored.COMMIT));
    for (int owners = 0; owners < 2; owners++) {
      assertThat(
              new Takeover(kafka, new Delivery<>(new NoOutlet(EARLY))).run(kafka.saved).overtaken())
          .containsExactly(TOPIC.topic());
    }
  }

  @Test
  void aTopicThatWasMadeAgainIsAHoleToEachOwner() {
    kafka.topicId++;
    kafka.log.clear();

    assertThat(takeOver().tables()).containsExactly("public.t");
    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void aTopicThatWasMadeAgainIsNoHoleIfItsTablesHadRetired() {
    kafka.saved.next().replaceAll((_, at) -> at.released());
    kafka.topicId++;
    kafka.log.clear();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aMarkerThatIsRepeatedUnderARunningOwnerIsNoHole() {
    kafka.log.add(Stored.COMMIT);
    runIdle();
    kafka.deleteAll();
    kafka.elections++;

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aHoleThatRepeatedMarkersHaveFilledIsFound() {
    commitOneRecord();
    kafka.log.set(4, Stored.COMMIT);
    kafka.elections++;

    assertThatThrownBy(this::runIdle).isInstanceOf(HoleException.class);
    assertThat(takeOver().tables()).containsExactly("public.t");
  }

  @Test
  void aMarkerThatIsRepeatedAfterAnElectionIsNoHole() {
    commitOneRecord();
    kafka.log.add(Stored.COMMIT);
    kafka.elections++;

    assertThat(new Takeover(kafka, new Delivery<>(new NoOutlet(EARLY))).run(kafka.saved))
        .isEqualTo(Findings.NONE);
  }

  @Test
  void aWriteThatIsAbortedAfterAnElectionWhichTheOwnerHasSeenIsNoHole() {
    kafka.elections++;
    runIdle();
    kafka.abort(5);
    kafka.deleteAll();

    assertThat(takeOver()).isEqualTo(Holes.NONE);
  }

  @Test
  void aRunningOwnerEndsAtAnIdlePartitionsLoss() {
    kafka.loseTheLastCommit();
    assertThatThrownBy(this::runIdle).isInstanceOf(HoleException.class);

    kafka.log.addAll(List.of(Stored.RECORD, Stored.ABORT));
    assertThatThrownBy(this::runIdle).isInstanceOf(HoleException.class);
  }

  @Test
  void aRunningOwnerEndsWhenItsTopicIsMadeAgain() {
    kafka.topicId++;
    kafka.log.clear();
    assertThatThrownBy(this::runIdle).isInstanceOf(HoleException.class);
  }

  @Test
  void aRunningOwnerDoesNotEndAtWhatItHasCommittedDuringALook() {
    Ledger ledger = new Ledger();
    ledger.goOnFrom(kafka.saved.next(), Map.of());
    IdleWatch watch = new IdleWatch(this::lookAtOnce, ledger);
    watch.step(0);
    kafka.elections++;
    kafka.log.addAll(List.of(Stored.RECORD, Stored.COMMIT));
    watch.step(10_000);
    ledger.note(TOPIC, new Written(1, 4, 5));
    var committed = ledger.close();
    watch.step(20_000);

    assertThat(ledger.committed()).isEqualTo(committed);
  }

  private void commitOneRecord() {
    Ledger ledger = new Ledger();
    ledger.goOnFrom(kafka.saved.next(), Map.of());
    kafka.log.addAll(List.of(Stored.RECORD, Stored.COMMIT));
    ledger.note(TOPIC, new Written(1, 4, 5).in(1, kafka.elections));
    kafka.save(new Offsets(ledger.close(), new TreeMap<>()));
  }

  /** The owner commits for ten seconds, with no record for the partition. */
  private void runIdle() {
    Ledger ledger = new Ledger();
    ledger.goOnFrom(kafka.saved.next(), Map.of());
    IdleWatch watch = new IdleWatch(this::lookAtOnce, ledger);
    for (int second = 0; second < 10; second++) {
      watch.step(second * 1000L);
    }
    kafka.save(new Offsets(ledger.close(), new TreeMap<>()));
  }

  private <T> Future<T> lookAtOnce(Function<PartitionReader, T> look) {
    return CompletableFuture.completedFuture(look.apply(kafka));
  }

  /** The owner ends before it has merged anything. */
  private Holes takeOver() {
    return new Takeover(kafka, new Delivery<>(new NoOutlet(EARLY))).run(kafka.saved).holes();
  }

  /** One table's partition, with two commits of one record each. */
  private static final class Kafka implements Takeover.Partitions {
    private final List<Stored> log =
        new ArrayList<>(List.of(Stored.RECORD, Stored.COMMIT, Stored.RECORD, Stored.COMMIT));
    private int topicId = 1;
    private int elections = 1;
    private int start;
    private boolean isOutageLong;
    private List<Attempt> aborted = List.of();
    private Offsets saved = new Offsets(new TreeMap<>(ends(Set.of(TOPIC))), new TreeMap<>());

    void loseTheLastCommit() {
      log.subList(2, 4).clear();
      elections++;
    }

    void intend() {
      if (start < saved.next().getOrDefault(TOPIC, Offsets.Next.START).offset()) {
        saved = saved.withIntents(Set.of(TOPIC));
      }
    }

    void abort(int records) {
      intend();
      log.addAll(Collections.nCopies(records, Stored.RECORD));
      log.add(Stored.ABORT);
    }

    void abortWithAManifest(int records) {
      var part = new Manifest.Part(log.size(), log.size() + records - 1, records, records);
      var manifest =
          new Manifest(new Manifest.Producer(1, 0), false, new TreeMap<>(Map.of(TOPIC, part)));
      abort(records);
      aborted = List.of(new Attempt(manifest, saved, Slice.utf8(""), null, Attempt.Markers.ABORT));
    }

    void deleteAll() {
      start = log.size();
    }

    void stayDownBeyondTheRetention() {
      deleteAll();
      isOutageLong = true;
    }

    @Override
    public Map<Destination, Long> starts(Set<Destination> destinations) {
      return Map.of(TOPIC, (long) start);
    }

    @Override
    public List<Attempt> abortedAttempts() {
      return aborted;
    }

    @Override
    public Set<Destination> mayHideAWrite(Set<Destination> destinations) {
      return isOutageLong ? destinations : Set.of();
    }

    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return Map.of(TOPIC, new Offsets.Next(topicId, log.size()).after(elections));
    }

    @Override
    public void save(Offsets offsets) {
      saved = Offsets.decode(Slice.of(offsets.encode()));
      isOutageLong = false;
      aborted = List.of();
    }

    @Override
    public void read(Map<Destination, CommitScan> scans) {
      for (CommitScan scan : scans.values()) {
        int from = Math.clamp(scan.from(), start, log.size());
        scan.begin(from);
        for (int at = from; !scan.isDone(at); at++) {
          if (log.get(at) == Stored.RECORD) {
            scan.record(at, 1);
          } else {
            scan.marker(at, 1, log.get(at) == Stored.COMMIT);
          }
        }
      }
    }

    @Override
    public Set<Destination> destinations() {
      return Set.of(TOPIC, EARLY);
    }

    @Override
    public long parkedStart() {
      return 0;
    }

    @Override
    public Set<String> tablesIn(Destination destination) {
      return destination.equals(TOPIC) ? Set.of("public.t") : Set.of();
    }

    @Override
    public long journalEnd() {
      return 0;
    }
  }
}

package dev.tidemark.merge.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.delivery.Attempt.Markers;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checkpoints end with a transaction with records 1 and 2 of one partition. */
class FinisherTest {
  private static final Destination TOPIC = new Destination("p._parked", 0);
  private static final Manifest.Producer PRODUCER = new Manifest.Producer(7, 1);
  private static final Track OLD = new Track(TOPIC, "old");
  private static final Track GROWN = new Track(TOPIC, "grown");
  private static final Track NEW = new Track(TOPIC, "new");

  @Test
  void offsetsAndBacklogsMoveWithTheCopies() {
    Offsets saved = finish("0C12A");

    assertThat(saved.next().get(TOPIC).offset()).isEqualTo(8);
    assertThat(saved.backlogs())
        .isEqualTo(Map.of(OLD, backlog(0, 1), GROWN, backlog(0, 7), NEW, backlog(5, 6)));
  }

  @Test
  void aWholeCommitIsLeftAlone() {
    assertThat(finish("0C12C3A")).isNull();
  }

  @Test
  void aHoleThatOtherRecordsHaveFilledIsLeftAlone() {
    assertThat(finish("0C34A")).isNull();
    assertThat(finish("0C123A")).as("only the marker was lost").isNull();
    assertThat(finish("0C12xA")).as("and a successor has written").isNull();
  }

  @Test
  void aTearWhoseRepairTheCheckpointsHaveLostIsLeftAlone() {
    assertThat(finish("0C12A34C")).isNull();
  }

  @Test
  void aPartThatHasLostARecordIsAHole() {
    assertThat(new Offsets.Next(1, 5).lacks(finish("---2A").next().get(TOPIC))).isTrue();
  }

  @Test
  void aCommitInAPartitionWithNoSavedOffsetShowsOlderCheckpoints() {
    assertThat(firstWrites("0C1234AA", PRODUCER)).isEqualTo(new Written(0, 0, 1));
    assertThat(firstWrites("01AC", PRODUCER)).isNull();
    assertThat(firstWrites("0C", new Manifest.Producer(7, 2))).isNull();
  }

  @Test
  void aCommitUnderALaterProducerIdShowsOlderCheckpoints() {
    Kafka kafka = new Kafka("0C");
    var owner = new Manifest.Producer(6, 3);

    assertThat(firstWrites("0C", owner)).isNull();
    assertThat(FirstWrites.ahead(kafka::find, owner, Set.of(7L), kafka.ends(Set.of(TOPIC))))
        .containsEntry(TOPIC, new Written(0, 0, 1));
  }

  @ParameterizedTest
  @EnumSource
  void onlyWhatFollowsALateMarkerIsCopied(Markers markers) {
    Kafka kafka = new Kafka("0C1C2A");

    assertThat(finish(kafka, markers).next().get(TOPIC).offset()).isEqualTo(8);
    assertThat(kafka.copied.from()).isEqualTo(4);
    assertThat(kafka.copied.records()).isOne();
  }

  @Test
  void aLateMarkerBeforeAllItsRecordsCommitsNothing() {
    assertThat(finish(new Kafka("0CC12A"), Markers.ABORT)).isNull();
  }

  @Test
  void aDenialHoldsUpOnlyACommitThatMayBeTorn() {
    Kafka kafka = new Kafka("0C12A");
    kafka.denies = true;

    assertThatThrownBy(() -> finish(kafka, Markers.BOTH)).hasMessage("denied");
    assertThat(finish(kafka, Markers.COMMIT)).isNull();
  }

  @Test
  void aDenialThatEndsDuringTheLookLosesNoPart() {
    Kafka kafka = new Kafka("0C12A");
    kafka.denies = true;
    kafka.afterRead = () -> kafka.denies = false;
    finish(kafka, Markers.BOTH);
    assertThat(kafka.copied).isNotNull();
  }

  @Test
  void aDenialThatBeginsBeforeTheCopyLosesNoPart() {
    Kafka kafka = new Kafka("0C12A");
    kafka.afterCheck = () -> kafka.denies = true;
    assertThatThrownBy(() -> finish(kafka, Markers.BOTH)).hasMessage("denied");
  }

  @Test
  void aManifestKeepsItsBytes() {
    var parts = new TreeMap<>(Map.of(TOPIC, new Manifest.Part(2, 3, 2, 300)));
    Manifest manifest = new Manifest(PRODUCER, true, parts);
    String body = "070101" + "0a702e5f7061726b656400" + "020102ac02";
    byte[] saved = Envelope.seal(1, Slice.of(HexFormat.of().parseHex(body)));

    assertThat(manifest.encode()).isEqualTo(saved);
    assertThat(Manifest.decode(Slice.of(saved))).isEqualTo(manifest);
  }

  private static Written firstWrites(String log, Manifest.Producer owner) {
    Kafka kafka = new Kafka(log);
    return FirstWrites.ahead(kafka::find, owner, Set.of(), kafka.ends(Set.of(TOPIC))).get(TOPIC);
  }

  private static Offsets finish(String log) {
    return finish(new Kafka(log), Markers.COMMIT);
  }

  /** Returns what was committed, or null. */
  private static Offsets finish(Kafka kafka, Markers markers) {
    var parts = new TreeMap<>(Map.of(TOPIC, new Manifest.Part(2, 3, 2, 2)));
    var offsets =
        new Offsets(
            new TreeMap<>(Map.of(TOPIC, new Offsets.Next(1, 5))),
            new TreeMap<>(Map.of(OLD, backlog(0, 1), GROWN, backlog(0, 4), NEW, backlog(2, 3))));
    var manifest = new Manifest(PRODUCER, false, parts);
    Finisher.run(
        kafka, List.of(new Attempt(manifest, offsets, Slice.utf8("place"), null, markers)));
    return kafka.saved;
  }

  private static Backlog backlog(long from, long end) {
    return new Backlog(from, end, 0, "");
  }

  /**
   * Each character is a record's sequence number, x for a successor's record, a marker's initial,
   * or a deleted offset.
   */
  private static final class Kafka implements Finisher.Log {
    private final String log;
    private Offsets saved;
    private Manifest.Part copied;
    private boolean denies;
    private Runnable afterRead = () -> {};
    private Runnable afterCheck = () -> {};

    Kafka(String log) {
      this.log = log;
    }

    @Override
    public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
      return denies ? Map.of() : Map.of(TOPIC, new Offsets.Next(1, log.length()));
    }

    @Override
    public void requireReadable(Set<Destination> destinations) {
      if (denies && destinations.contains(TOPIC)) {
        throw new IllegalStateException("denied");
      }
      afterCheck.run();
    }

    @Override
    public void find(Map<Destination, ? extends BatchScan> scans) {
      for (BatchScan scan : scans.values()) {
        for (int at = (int) scan.from(); !denies && !scan.isDone(at); at++) {
          char stored = log.charAt(at);
          if (Character.isDigit(stored)) {
            scan.batch(PRODUCER, 1, stored - '0');
          } else if (stored == 'x') {
            scan.batch(new Manifest.Producer(PRODUCER.id(), PRODUCER.epoch() + 1), 1, 0);
          } else if (stored != '-') {
            scan.marker(at, PRODUCER.id(), stored == 'C');
          }
        }
      }
      afterRead.run();
    }

    @Override
    public Destination parked() {
      return TOPIC;
    }

    @Override
    public Written copy(Destination in, Manifest.Producer producer, Manifest.Part part, long end) {
      copied = part;
      return new Written(1, end, end + part.records());
    }

    @Override
    public void commit(Offsets offsets, Attempt torn) {
      saved = offsets;
    }
  }
}

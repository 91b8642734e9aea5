package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Cursor;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.LastTransaction;
import dev.tidemark.merge.merger.CopyView;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.merge.merger.Merger;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Mark.Retire.Cause;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.source.Description;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a release has stored in the journal and in checkpoints must always be readable. */
class StoredFormatsTest {
  private static final Path SAMPLES = Path.of("src/test/resources/formats");
  private static final Placement PLACEMENT =
      new Placement(new TableName("public", "t"), "p.public.t", false, List.of(0));
  private static final Column COLUMN =
      new Column("id", "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, true, List.of());
  private static final Shape SHAPE =
      new Shape(PLACEMENT.table(), 7, 9, List.of(COLUMN), List.of(), List.of(List.of(0)));
  private static final Capture CAPTURE =
      new Capture(
          SHAPE, PLACEMENT, Fixtures.settings(Format.JSON, false, false, false, false), List.of(0));
  private static final Token TOKEN = new Token(50, List.of(48L));
  private static final Range LOWER = new Range(List.of(), List.of("5"));
  private static final Slice ROW = Image.of(List.of("8"));
  private static final Batch.Lineage LINEAGE = Fixtures.lineage(1, 2, 3, 4, 5);

  /** The first six leave a copy under way, with a covered part and an open window. */
  private static final List<Mark> MARKS =
      List.of(
          Fixtures.start(CAPTURE, 1, 0, false, 1000, 10),
          new Mark.Heartbeat(TOKEN, 100),
          new Mark.Regions(PLACEMENT, 100, List.of(List.of("5"))),
          new Mark.Low(PLACEMENT, 100, 1, Range.ALL),
          new Mark.High(
              PLACEMENT, 100, 1, TOKEN, Chunk.of(LOWER), List.of(Staged.NOTHING), false, false),
          new Mark.Pause(PLACEMENT, true),
          new Mark.PauseAll(false),
          new Mark.GiveUp(PLACEMENT, 1),
          new Mark.Stale(PLACEMENT, 100, SHAPE, false),
          new Mark.OutputLost(PLACEMENT, 100),
          new Mark.Resnapshot(PLACEMENT),
          new Mark.Refuse(PLACEMENT, 100, "why", true),
          new Mark.Retire(PLACEMENT, 100, true, Cause.GONE));

  @TempDir Path spills;

  @Test
  void aSavedBatchIsReadWhole() throws IOException {
    List<Entry> entries = new ArrayList<>(List.of(new Entry.Begin(100, 40, 5)));
    MARKS.forEach(mark -> entries.add(new Entry.Marked(entries.size(), mark)));
    entries.add(new Entry.Row(20, 7, 9, null, ROW));
    entries.add(new Entry.Truncate(21, 7));
    entries.add(new Entry.Altered(22, 7, new Description.Usable(SHAPE), true));
    entries.add(new Entry.Commit());
    Cursor from = Cursor.after(95);
    Cursor to = Cursor.after(100);

    assertThat(BatchParser.parse(sample("journal-batch-1.bin")))
        .isEqualTo(new Batch(LINEAGE, 90, from, to, 6, null, entries));
    assertThat(BatchParser.parse(Slice.of(batch())))
        .isEqualTo(new Batch(LINEAGE, 90, from, to, 6, new LastTransaction(95, 0), entries));
  }

  @Test
  void aSavedBatchKeepsItsTimelineAndFork() {
    Batch.Lineage lineage = Fixtures.lineage(1, 2, 3, 4, 5, 6, 7);
    Cursor end = Cursor.after(100);

    assertThat(
            BatchParser.parse(
                Slice.of(
                    HexFormat.of()
                        .parseHex(
                            "02010203040506075a5fffffffffffffffff7f64ffffffffffffffff7f082cf4ba81"))))
        .isEqualTo(new Batch(lineage, 90, Cursor.after(95), end, 8, null, List.of()));
  }

  @Test
  void aSavedBatchKeepsItsPreviousTransaction() {
    byte[] saved =
        HexFormat.of()
            .parseHex("03010203040506075a5fffffffffffffffff7f64ffffffffffffffff7f08090a1805c065");

    assertThat(BatchParser.parse(Slice.of(saved)).previous()).isEqualTo(new LastTransaction(9, 10));
  }

  @Test
  void aSavedBatchKeepsItsOpenedAndJournaledPositions() {
    byte[] saved =
        HexFormat.of()
            .parseHex(
                "04010203040506070b0c5a5fffffffffffffffff7f64ffffffffffffffff7f08090a6dfb0ce4");

    assertThat(BatchParser.parse(Slice.of(saved)).lineage())
        .isEqualTo(new Batch.Lineage(1, 2, 3, 4, 5, 6, 7, 11, 12));
  }

  @Test
  void aSavedCheckpointResumesItsCopy() throws IOException {
    Checkpoint saved = Checkpoint.decode(Slice.of(checkpoint().encode()));

    assertThat(saved).isEqualTo(checkpoint());
    try (Merger merger = merger(saved.merger())) {
      CopyView copy = merger.copies().getFirst();
      assertThat(copy.uncovered()).containsExactly(Chunk.of(new Range(List.of("5"), List.of())));
      assertThat(copy.windows()).containsOnlyKeys(1L);
    }
  }

  @Test
  void theSavedMarksOfAScanAreReadWhole() throws IOException {
    assertThat(Files.readAllLines(SAMPLES.resolve("marks-1.hex")))
        .map(line -> Mark.decode(Slice.of(HexFormat.of().parseHex(line))))
        .isEqualTo(
            List.of(
                new Mark.Heartbeat(
                    TOKEN,
                    100,
                    List.of(
                        Fixtures.fingerprint(
                            7, 8, 9, List.of(new Fingerprint.Field(1, 2, true, 0)), List.of(3L))),
                    null),
                new Mark.Scanned(
                    PLACEMENT, 100, 1, TOKEN, 2, List.of(new RunAddress(3, 4, 5)), true, false),
                new Mark.Fold(PLACEMENT, 2, 1),
                new Mark.High(
                    PLACEMENT,
                    100,
                    2,
                    TOKEN,
                    new Chunk(LOWER, 3, 4),
                    List.of(new Staged(5, 6)),
                    true,
                    true)));
  }

  @Test
  void theSavedMarkOfAStoredScanIsReadWhole() throws IOException {
    RunAddress run = new RunAddress(3, 4, 5);
    List<StoredScan.Piece> pieces =
        List.of(
            new StoredScan.Piece(2, run, new Digest(1, 2, 3)), new StoredScan.Piece(3, run, null));
    StoredScan scan = new StoredScan(1, TOKEN, 6, 7, new ScanLayout(2, true, 4), pieces);
    assertThat(Files.readAllLines(SAMPLES.resolve("stored-scan-2.hex")))
        .map(line -> Mark.decode(Slice.of(HexFormat.of().parseHex(line))))
        .containsExactly(new Mark.Stored(PLACEMENT, scan));
  }

  /** Lanes, covered buckets, digests and high marks hold what these gave. */
  @Test
  void hashesKeepTheirSavedValues() {
    Slice row = Image.of(Arrays.asList("8", null, "x".repeat(300)));
    long hash = new RowHasher(List.of()).hash(row);
    assertThat(hash).isEqualTo(3427546712491304440L);
    assertThat(new RowHasher(List.of()).lane(row, hash, 7)).isEqualTo(2);
    assertThat(new RowHasher(List.of(0, 1)).hash(row)).isEqualTo(3891189980843926668L);
    assertThat(Digest.EMPTY.plus(row, 3).hex()).isEqualTo("3b03258b1cc58e5d3acd1ae6ad39c7a3");
    byte[] staged = new byte[100_000];
    new Random(1).nextBytes(staged);
    assertThat(StagingCodec.hash(new Slice(staged, 3, 99_990))).isEqualTo(7464358381650424512L);
  }

  @Test
  void savedMarksKeepTheirTombstone() throws IOException {
    Tombstone tombstone =
        new Tombstone(PLACEMENT, List.of(7L), List.of(3L), List.of(2L), false, List.of());

    assertThat(sample("tombstone-marks-2.hex").text().lines())
        .map(line -> Mark.decode(Slice.of(HexFormat.of().parseHex(line))))
        .containsExactly(
            Fixtures.created(CAPTURE, true, tombstone),
            new Mark.Forget(tombstone),
            new Mark.Revive(tombstone));
  }

  @Test
  void thisReleaseAndEarlierOnesRefuseEachOthersShards() throws IOException {
    for (String file : List.of("checkpoint-1.bin", "checkpoint-2.bin", "checkpoint-3.bin")) {
      Slice old = sample(file);
      assertThatThrownBy(() -> Checkpoint.decode(old)).hasMessageContaining("tidemark upgrade");
    }
    Slice place = sample("place-2.bin");
    assertThatThrownBy(() -> Checkpoint.Place.decode(place))
        .hasMessageContaining("tidemark upgrade");

    for (byte[] sealed :
        List.of(checkpoint().encode(), new Checkpoint.Place(JournalPosition.START, 0).encode())) {
      assertThatThrownBy(() -> Envelope.open("a checkpoint", 4, Slice.of(sealed)))
          .hasMessageContaining("upgrade Tidemark");
    }
  }

  @Test
  void everyFlippedOrMissingByteIsReported() {
    byte[] whole = batch();
    for (int index = 0; index < whole.length; index++) {
      byte[] flipped = whole.clone();
      flipped[index] ^= 0x10;
      for (Slice damaged : List.of(Slice.of(flipped), new Slice(whole, 0, index))) {
        assertThatThrownBy(() -> BatchParser.parse(damaged))
            .isInstanceOf(DamagedDataException.class);
      }
    }
  }

  @Test
  void noiseBehindARightChecksumIsParsedOrReported() {
    Random random = new Random(1);
    byte[] body = Envelope.open("a batch", 4, Slice.of(batch())).toArray();
    int reported = 0;
    for (int round = 0; round < 5000; round++) {
      byte[] noisy = body.clone();
      noisy[random.nextInt(noisy.length)] = (byte) random.nextInt();
      try {
        BatchParser.parse(Slice.of(Envelope.seal(4, Slice.of(noisy))));
      } catch (DamagedDataException e) {
        reported++;
      }
    }
    assertThat(reported).isGreaterThan(4000);
  }

  private static byte[] batch() {
    BatchBuilder batch = new BatchBuilder();
    batch.begin(100, 40, 5);
    MARKS.forEach(mark -> batch.mark(MARKS.indexOf(mark) + 1, Slice.of(mark.encode())));
    batch.row(20, 7, 9, null, ROW);
    batch.truncate(21, 7);
    batch.altered(22, 7, new Description.Usable(SHAPE), true);
    batch.commit();
    return batch.finish(LINEAGE, 90, Cursor.after(95), Cursor.after(100), 6);
  }

  private Checkpoint checkpoint() {
    try (Merger merger = merger(MergerState.EMPTY)) {
      merger.restart(1, 95);
      merger.accept(new Entry.Begin(100, 40, 5));
      MARKS.subList(0, 6).forEach(mark -> merger.accept(new Entry.Marked(1, mark)));
      merger.accept(new Entry.Row(2, 7, 9, null, ROW));
      merger.accept(new Entry.Commit());
      return new Checkpoint(
          JournalPosition.START, new JournalPosition(1, 1, 2, Cursor.after(100)), merger.save(), 0);
    }
  }

  private Merger merger(MergerState state) {
    return new Merger(
        0,
        state,
        _ -> Optional.empty(),
        new MemoryWindowStore(),
        new MutedOutput(),
        1 << 20,
        spills);
  }

  private static Slice sample(String name) throws IOException {
    return Slice.of(Files.readAllBytes(SAMPLES.resolve(name)));
  }
}

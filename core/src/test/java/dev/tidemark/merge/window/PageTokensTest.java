package dev.tidemark.merge.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.merge.merger.MemoryWindowStore;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.RunAddress;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.StoredScan.PagesRead;
import dev.tidemark.model.mark.StoredScan.Piece;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Digest;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.RowMultiset;
import dev.tidemark.output.Samples;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A scan by page reads each page under a token of its own, beside hundreds of open transactions.
 */
class PageTokensTest {
  private static final int PIECES = 16;
  private static final int PAGES_PER_PIECE = 64;
  private static final int PAGES = PIECES * PAGES_PER_PIECE;
  private static final long SCAN = 1;
  private static final long FOLD = 2;

  private final Random random = new Random(1);
  private final MemoryWindowStore store = new MemoryWindowStore();
  private final List<Token> tokens = IntStream.rangeClosed(0, PAGES).mapToObj(this::token).toList();
  private final Mark.High fold =
      new Mark.High(
          Samples.placement("p", "t", 0),
          1,
          FOLD,
          tokens.getFirst(),
          Chunk.of(Range.ALL),
          List.of(Staged.NOTHING),
          true,
          true);

  private Entry.Begin transaction = new Entry.Begin(1, 1, 0);
  private SpillManager spills;
  private Windows windows;

  @BeforeEach
  void openAScan(@TempDir Path directory) {
    spills = new SpillManager(16 << 20, directory);
    windows = new Windows(spills, store, () -> transaction, Windows.Saved.NONE);
    windows.open(SCAN, Range.ALL);
  }

  @Test
  void aLanesStateDoesNotGrowWithTheTokensOfItsScan() {
    storePieces(0, PIECES);

    assertThat(Envelope.sealJson(1, windows.save()).length).isLessThan(20_000);
    assertThat(windows.storeOffsets()).containsExactlyElementsOf(store.blocks.keySet());
    windows.close(SCAN);
    assertThat(windows.storeOffsets()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorJudgesEachChangeByItsPagesTokenWhereverThatIsKept(boolean storeRefusesTheLast) {
    storePieces(0, PIECES / 2);
    takeOver();
    storePieces(PIECES / 2, PIECES - 2);
    store.refusing = storeRefusesTheLast;
    storePieces(PIECES - 2, PIECES);
    List<Slice> unseen = new ArrayList<>();
    for (int row = 0; row < 5000; row++) {
      int page = random.nextInt(PAGES + 1);
      transaction = new Entry.Begin(2 + row, tokens.get(page).end() + random.nextInt(-900, 100), 0);
      Slice located = Slice.of(ByteBuffer.allocate(12).putInt(row).putLong(page).array());
      windows.add(row, 1, located);
      if (!tokens.get(page).sees(transaction.txid())) {
        unseen.add(located);
      }
    }
    windows.branch(FOLD, SCAN);

    assertThat(windows.fetch(fold)).isTrue();
    List<Slice> folded = new ArrayList<>();
    try (RowMultiset tally = spills.newTally(new RowHasher(List.of()))) {
      windows.fold(
          fold,
          located -> {
            folded.add(located);
            return null;
          },
          tally);
    }
    assertThat(folded).hasSizeBetween(2000, 3000).isEqualTo(unseen);
  }

  @Test
  void onlyASuccessorMissesTokensThatTheStoreHasLost() {
    storePieces(0, PIECES);
    windows.branch(FOLD, SCAN);
    store.blocks.pollLastEntry();

    assertThat(windows.fetch(fold)).isTrue();
    takeOver();
    assertThat(windows.fetch(fold)).isFalse();
  }

  /** About half of the 800 transactions before its end are open. */
  private Token token(int page) {
    long end = 10_000 + 300L * page;
    return new Token(
        end, LongStream.range(end - 800, end).filter(_ -> random.nextBoolean()).boxed().toList());
  }

  private void storePieces(int from, int to) {
    for (int piece = from; piece < to; piece++) {
      List<PagesRead> reads =
          IntStream.range(piece * PAGES_PER_PIECE, (piece + 1) * PAGES_PER_PIECE)
              .mapToObj(page -> new PagesRead(page, tokens.get(page)))
              .toList();
      windows.stored(
          new StoredScan(
              SCAN,
              tokens.getFirst(),
              PAGES,
              7,
              new ScanLayout(PIECES, true, 1),
              List.of(new Piece(piece, new RunAddress(0, piece, 0), Digest.EMPTY, reads)),
              false,
              tokens.getLast()));
    }
  }

  private void takeOver() {
    Slice state = Slice.of(Envelope.sealJson(1, windows.save()));
    windows.close();
    windows =
        new Windows(
            spills,
            store,
            () -> transaction,
            Envelope.openJson("a state", 1, state, Windows.Saved.class));
  }
}

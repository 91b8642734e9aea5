package dev.tidemark.model.mark;

import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.row.RowHasher;

/**
 * How a scan is divided: into physical pieces for reading, and then into equal stretches of the
 * hash axis for folding. A repair has further pieces, of the earlier output.
 *
 * @param stretches a power of two
 */
public record ScanLayout(int sourcePieces, boolean repair, int stretches) {
  private static final int MAX_PIECES = 512;

  /** If every node dies, each reader loses half a piece on average, and so all of them a tenth. */
  private static final int ROUNDS_TO_RESUME = 5;

  /**
   * A fold fetches one block from each piece. Letting both counts grow as the square root of the
   * size keeps those blocks near a sixteenth of a chunk.
   */
  public static ScanLayout of(long chunks, int readerCount, boolean repair) {
    long pieces = Math.max((long) Math.sqrt(4.0 * chunks), Math.min(2L * readerCount, chunks));
    // A last round of a few pieces would leave the other readers idle, and the output waiting.
    // More pieces rather than fewer, as one that outgrows its reader's memory is sorted on disk.
    long inWholeRounds =
        pieces > readerCount ? Math.ceilDiv(pieces, readerCount) * readerCount : pieces;
    int sourcePieces = Math.clamp(inWholeRounds, 1, MAX_PIECES);
    int stretches = Math.clamp(chunks, 1, 4 * sourcePieces);
    return new ScanLayout(sourcePieces, repair, Integer.highestOneBit(stretches));
  }

  /** With smaller pieces, for a scan that keeps those that it has stored. */
  public ScanLayout toResume(long chunks, int readerCount) {
    long least = Math.min((long) ROUNDS_TO_RESUME * readerCount, chunks);
    return new ScanLayout(Math.clamp(least, sourcePieces, MAX_PIECES), repair, stretches);
  }

  public boolean isOfOutput(int piece) {
    return piece >= sourcePieces;
  }

  public int pieces() {
    return repair ? sourcePieces + outputPieces(stretches) : sourcePieces;
  }

  /** Each costs a search of the topic, so none is much smaller than eight chunks. */
  public static int outputPieces(int stretches) {
    return Math.max(1, stretches / 8);
  }

  public static int stretchOf(long hash, int stretches) {
    return (int) (hash / (RowHasher.LIMIT / stretches));
  }

  public static Chunk stretch(int stretch, int stretches) {
    long width = RowHasher.LIMIT / stretches;
    return new Chunk(Range.ALL, stretch * width, (stretch + 1) * width);
  }
}

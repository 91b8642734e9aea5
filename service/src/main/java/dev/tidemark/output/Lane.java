package dev.tidemark.output;

import dev.tidemark.table.Capture;

/**
 * One lane of a table: the rows that share a partition, a merger and a run of seq.
 *
 * @param freshSeq where a format without truncates last began again, with earlier records left
 *     standing; zero if it never did
 */
public record Lane(Capture capture, int index, long freshSeq) {
  public Lane(Capture capture, int index) {
    this(capture, index, 0);
  }
}

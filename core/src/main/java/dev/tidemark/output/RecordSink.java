package dev.tidemark.output;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;

/** Takes encoded records, for one thread. A key or value that is left empty is null. */
public interface RecordSink {
  /** The header of a record that holds several rows: the seq of its last. */
  Slice LAST_SEQ = Slice.utf8("last_seq");

  /** That of one whose rows differ in their numbers: how much each later row adds. */
  Slice NUMBER_STEPS = Slice.utf8("number_steps");

  ByteWriter key();

  ByteWriter value();

  /** Gives the present record one more header, a number in decimal. */
  void header(Slice name, long value);

  /** Gives the present record one more header. */
  void header(Slice name, Slice value);

  /** The records that are finished from now on have this {@link Change#number}. */
  default void number(long number) {}

  /** Ends the present record, and empties the key and the value. */
  void finish(long seq, long pos);
}

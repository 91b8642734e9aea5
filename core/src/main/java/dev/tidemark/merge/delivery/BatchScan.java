package dev.tidemark.merge.delivery;

/** A scan that needs only the batches' headers. */
public interface BatchScan extends Scan {
  /** So many records, which are in a transaction unless the producer is none. */
  void batch(Manifest.Producer of, int count, int lastSequence);
}

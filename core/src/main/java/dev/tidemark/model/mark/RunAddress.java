package dev.tidemark.model.mark;

/** Where a block of a scan's sorted rows is kept, and the hash of its bytes. */
public record RunAddress(int partition, long offset, long hash) {}

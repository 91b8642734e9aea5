package dev.tidemark.output;

import dev.tidemark.table.Capture;

/** One lane of a table: the rows that share a partition, a merger and a run of seq. */
public record Lane(Capture capture, int index) {}

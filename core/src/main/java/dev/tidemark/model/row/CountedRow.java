package dev.tidemark.model.row;

import dev.tidemark.bytes.Slice;

/** Some copies of one row, for the few rows that are held back as objects. */
public record CountedRow(Slice image, long count) {}

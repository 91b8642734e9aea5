package dev.tidemark.store.protocol;

/** One column of a table. */
public record ColumnSpec(String name, ColumnType type, boolean nullable) {}

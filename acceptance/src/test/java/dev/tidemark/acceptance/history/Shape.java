package dev.tidemark.acceptance.history;

import java.util.List;

/** A record of the schemas topic. */
public record Shape(Lane lane, long seq, String format, List<String> columns, List<String> key) {}

package dev.tidemark.merge.merger;

/** One line for the operator's log. A warning tells of a failure or of lost changes. */
public record TableEvent(boolean warning, String text) {}

package dev.tidemark.acceptance.history;

/** How a command or a process ended, and how it should have. */
public record Outcome(
    String command, int expectedExit, String expectedText, int exit, String output) {}

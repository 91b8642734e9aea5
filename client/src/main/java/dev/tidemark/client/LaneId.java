package dev.tidemark.client;

/** One lane of one table. */
record LaneId(String table, int lane) {}

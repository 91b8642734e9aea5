package dev.tidemark.mirror;

/** What the tables of one connection share. */
record Workshop(
    Database database, Records records, Types types, CopyWriter writer, FirstLoads loads) {}

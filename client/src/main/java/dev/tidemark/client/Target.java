package dev.tidemark.client;

import java.util.List;
import java.util.Set;

/** A place that these shards have all reached, and their latest claims, which may lie beyond it. */
record Target(Place place, long commitMicros, Set<Integer> shards, List<Claim> claims) {}

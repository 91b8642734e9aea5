package dev.tidemark.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;

/**
 * The coordinator's word on who does what. Its size does not depend on the number of nodes.
 *
 * @param mergers the node of each shard, by shard
 * @param readers how many reads each of these nodes may run at once, on one connection each
 * @param readBytesPerSecond times a node's reads, the cap on all of them together; zero for none
 * @param serverBytesPerSecond the same for its reads of each server whose brake is on
 */
public record Assignment(
    String coordinator,
    String relay,
    List<String> mergers,
    Map<String, Integer> readers,
    long readBytesPerSecond,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> serverBytesPerSecond) {}

package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Received;
import java.util.List;

/**
 * The records in one Kafka record's value.
 *
 * @param keyFits whether its Kafka key is the one that the format calls for
 * @param half whether it is one of the two records that a change of key takes in its format
 */
record Decoded(List<Received> records, boolean keyFits, boolean half) {}

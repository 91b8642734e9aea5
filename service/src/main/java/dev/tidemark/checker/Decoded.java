package dev.tidemark.checker;

import java.util.List;

/**
 * The records in one Kafka record's value.
 *
 * @param key the {@linkplain RowIdentity identity} that its Kafka key should have; {@code NONE} for
 *     no key
 */
record Decoded(List<Received> records, long key) {}

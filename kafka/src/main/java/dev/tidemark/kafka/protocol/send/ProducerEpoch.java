package dev.tidemark.kafka.protocol.send;

/** What a {@link ProducerFencer} grants: the sole right to write under a transactional id. */
record ProducerEpoch(
    String id, TransactionCoordinator coordinator, long producerId, short producerEpoch) {}

package dev.tidemark.kafka;

/** A setting of Kafka that could lose output or journal, and how to put it right. */
public record Problem(String what, String fix) {}

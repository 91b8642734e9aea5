/** Stock Kafka consumers, and decoders written from docs/formats.md. */
@NullMarked
package dev.tidemark.acceptance.consumer;

import org.jspecify.annotations.NullMarked;

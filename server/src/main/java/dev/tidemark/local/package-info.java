/**
 * Processes on this machine: nodes, and a Kafka broker run from its jars. A process is found again
 * by a random tag in its command line as well as by its id, so a recycled id is never signalled.
 */
@NullMarked
package dev.tidemark.local;

import org.jspecify.annotations.NullMarked;

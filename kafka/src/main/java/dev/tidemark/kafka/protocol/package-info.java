/**
 * All use of the classes that Kafka's client does not publish. Its producer cannot encode batches
 * on other threads or mix plain batches with transactions, and its consumer shows no markers, so
 * the code below this package speaks the protocol itself.
 *
 * <p>Those classes may change in any release of the client. So after an upgrade of that library,
 * look here for what no longer compiles, and then run the whole test suite.
 */
@NullMarked
package dev.tidemark.kafka.protocol;

import org.jspecify.annotations.NullMarked;

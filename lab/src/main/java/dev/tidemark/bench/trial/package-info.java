/**
 * The main trial: new nodes copy thousands of tables from PostgreSQL to three brokers. It sees them
 * only through the public progress topic and the operating system's counters, so it can time the
 * nodes of any release, and it sends no command to another machine.
 */
@NullMarked
package dev.tidemark.bench.trial;

import org.jspecify.annotations.NullMarked;

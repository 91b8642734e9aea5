/**
 * A whole installation that lasts for one run: a source, a broker and nodes, each a process of its
 * own on the loopback interface. The demo and the benchmarks stand on it. It removes what it made
 * however the run ends, short of SIGKILL, and keeps only the logs of a run that failed.
 */
@NullMarked
package dev.tidemark.testbed;

import org.jspecify.annotations.NullMarked;

/**
 * One running node: the threads, clocks and connections that the role logic is kept free of.
 *
 * <p>One control thread hears the cluster and starts or stops a worker thread for each role. It
 * never waits for the source or for a worker, so a slow role is not taken for a dead node. A worker
 * that meets a passing failure throws its state away and starts over, exactly as a successor on
 * another node would. Any other exception is a bug, and stops the process.
 */
@NullMarked
package dev.tidemark.node;

import org.jspecify.annotations.NullMarked;

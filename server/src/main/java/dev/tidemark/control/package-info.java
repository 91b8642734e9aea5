/**
 * What an operator asks of a running pipeline. A request is a mark in the source's log, like all
 * else that changes the output, so it needs no path to any node. It has taken effect once every
 * shard's committed position has passed it; progress left by a cluster that is down never does.
 */
@NullMarked
package dev.tidemark.control;

import org.jspecify.annotations.NullMarked;

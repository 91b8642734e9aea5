/**
 * What Tidemark needs from a database: a log of whole-row changes in commit order, a way to put a
 * mark in it, and reads that say which commits they saw. One conformance suite holds every source
 * to the promises written here.
 */
@NullMarked
package dev.tidemark.source;

import org.jspecify.annotations.NullMarked;

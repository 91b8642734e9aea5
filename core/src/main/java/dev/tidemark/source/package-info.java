/**
 * What Tidemark needs from a database: a log of whole-row changes in commit order, a way to put a
 * mark in it, and reads that say which commits they saw. One conformance suite holds every source
 * to the promises written here.
 *
 * <pre>
 * Source ─► LogTail                 follow the log
 *       ├─► Session ─► Snapshot     describe tables, write marks and read rows
 *       │          └─► Protection   watch the writers, and end connections
 *       └─► SourceAdmin             check, script and destroy
 * </pre>
 */
@NullMarked
package dev.tidemark.source;

import org.jspecify.annotations.NullMarked;

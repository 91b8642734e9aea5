/**
 * The log, from {@code pgoutput}'s messages to whole transactions.
 *
 * <pre>
 * PostgresTail ─► LogDecoder ─► RowDecoder, Messages ─► TransactionBuffer ─► listener
 * </pre>
 *
 * <p>Nothing is delivered before its commit, whose end is its position. A message counts only if it
 * is signed. A change that cannot be delivered whole refuses its table.
 */
@NullMarked
package dev.tidemark.source.postgres.log;

import org.jspecify.annotations.NullMarked;

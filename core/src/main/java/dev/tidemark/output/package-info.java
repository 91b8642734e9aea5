/**
 * What mergers emit, and its formats. A record's bytes depend on nothing but the values in this
 * package, so a resend is identical.
 */
@NullMarked
package dev.tidemark.output;

import org.jspecify.annotations.NullMarked;

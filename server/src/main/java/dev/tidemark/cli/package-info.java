/**
 * The command line. A command parses its options, calls the package that does the work, and prints.
 * Results go to standard output, and everything else to standard error.
 */
@NullMarked
package dev.tidemark.cli;

import org.jspecify.annotations.NullMarked;

/** The commands of the test bench: the store, the load, the benchmarks, the audit and the demo. */
@NullMarked
package dev.tidemark.cli.lab;

import org.jspecify.annotations.NullMarked;

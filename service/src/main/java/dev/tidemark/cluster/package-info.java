/**
 * Who is alive, who leads and who does what. Nothing here can change the output: a wrong guess
 * leads to two nodes doing the same work, which fencing and marks make harmless.
 */
@NullMarked
package dev.tidemark.cluster;

import org.jspecify.annotations.NullMarked;

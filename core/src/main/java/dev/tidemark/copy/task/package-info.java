/**
 * What planners and readers say to each other. Any message may be lost, late or repeated. That
 * costs time only, because a task changes the output by nothing but the marks it writes, and each
 * run of a task draws a read id of its own.
 */
@NullMarked
package dev.tidemark.copy.task;

import org.jspecify.annotations.NullMarked;

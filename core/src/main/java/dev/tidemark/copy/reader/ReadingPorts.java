package dev.tidemark.copy.reader;

import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.staging.Runs;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.output.Emitted;
import dev.tidemark.source.Source;
import java.util.random.RandomGenerator;

/**
 * All that reading needs from outside.
 *
 * @param random draws the ids of tasks and reads, which must never repeat; safe to share
 */
public record ReadingPorts(
    Source source,
    Mailbox mailbox,
    StagingWriter staging,
    Runs runs,
    ProgressView progress,
    Emitted emitted,
    RandomGenerator random) {}

package dev.tidemark.copy.reader;

import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.staging.RunStore;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.output.OutputReader;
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
    RunStore runs,
    ProgressView progress,
    OutputReader emitted,
    RandomGenerator random) {}

package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.Control;
import dev.tidemark.copy.reader.RateCap;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.Units;
import dev.tidemark.verify.BlobAudit;
import dev.tidemark.verify.CapShare;
import dev.tidemark.verify.Finding;
import dev.tidemark.verify.SinkAudit;
import dev.tidemark.verify.TopicHistory;
import dev.tidemark.verify.Verifier;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "verify",
    description = "Proves that the output equals the source, and names the rows that differ.")
final class VerifyCommand implements Callable<Integer> {
  private static final long MAX_BUDGET_BYTES = 256 << 20;

  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;
  @Mixin private RequestOptions request;

  @Override
  public Integer call() {
    Config config = configOption.loadRunning();
    List<Finding> findings;
    BlobAudit blobs = new BlobAudit();
    try (Control control = new Control(config, blobs)) {
      // Verifying needs running nodes. Waiting for one mark to pass finds out early if there are
      // none.
      control.apply(List.of(), request.timeout());
      Pipeline pipeline = control.pipeline();
      long cap = config.source().maxReadBytesPerSecond();
      LongConsumer pace =
          new RateCap(
                  new CapShare(
                      cap, pipeline.progress(), pipeline.shards(), control::readingCommands))
              .newReader();
      Verifier.Access access =
          new Verifier.Access(
              control,
              pipeline.progress(),
              pipeline.topicReader(),
              table -> pipeline.expires(table, config.settings(table.table()).compact()),
              pipeline::strayPartitions,
              pace,
              config.node().spillDirectory());
      long budgetBytes = Math.min(MAX_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 4);
      Verifier verifier = new Verifier(access, request.timeout(), budgetBytes);
      findings =
          request.tables().isEmpty()
              ? verifier.verifyAll(config::includes)
              : verifier.verify(control.tables(request.tables()));
      findings = blobs.amend(findings, pipeline.blobs()::missing);
      findings = sinkAudit(config, pipeline, budgetBytes).amend(findings);
    }
    long exact = 0;
    long rows = 0;
    for (Finding finding : findings) {
      switch (finding) {
        case Finding.Exact table -> {
          exact++;
          rows += table.rows();
          table.notes().forEach(note -> terminal.say(table.table() + ": " + note));
          if (table.byDigest()) {
            terminal.say(
                table.table()
                    + " was compared by its digest in progress, as old records have expired");
          }
        }
        case Finding.Differs table -> print(table);
        case Finding.Unverified table ->
            terminal.say(table.table() + " is not verified: " + table.reason());
      }
    }
    String share = exact == findings.size() ? "" : Units.count(exact) + " of ";
    terminal.say(
        "Exact: "
            + share
            + Units.count(findings.size(), "table")
            + ", "
            + Units.count(rows, "row")
            + ".");
    return exact == findings.size() ? 0 : 1;
  }

  private static SinkAudit sinkAudit(Config config, Pipeline pipeline, long budgetBytes) {
    TopicHistory history = new TopicHistory();
    pipeline.readSchemas(history::accept);
    Set<List<String>> kept = new HashSet<>();
    for (LaneProgress last : history.lastReports().toList()) {
      Placement table = last.placement();
      boolean stands =
          last.state() == TableState.RETIRED && last.error() == null && last.digest().rows() > 0;
      if (stands
          || last.keepsOnDrop()
          || config.keepsOnDrop(table.table(), table.parents(), List.of())) {
        kept.add(List.of(table.table().toString(), table.topic()));
      }
    }
    int shards = pipeline.shards();
    return new SinkAudit(
        new SinkAudit.Access(
            () -> pipeline.progress().allLanes(shards),
            pipeline.topicReader(),
            history,
            (table, topic) -> kept.contains(List.of(table, topic)),
            budgetBytes,
            config.node().spillDirectory()));
  }

  private void print(Finding.Differs table) {
    String counts =
        Units.count(table.missing(), "row") + " missing, " + Units.count(table.extra()) + " extra";
    terminal.say(table.table() + " differs: " + counts);
    table.flaws().forEach(flaw -> terminal.say("  " + flaw));
    for (Finding.Row row : table.examples()) {
      terminal.say(
          "  %s %s x %s"
              .formatted(
                  row.surplus() < 0 ? "missing" : "extra  ",
                  Units.count(Math.abs(row.surplus())),
                  JsonMapper.shared().writeValueAsString(row.values())));
    }
  }
}

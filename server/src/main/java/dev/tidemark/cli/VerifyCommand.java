package dev.tidemark.cli;

import dev.tidemark.config.Config;
import dev.tidemark.control.Control;
import dev.tidemark.copy.reader.RateCap;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.mirror.Target;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.Units;
import dev.tidemark.verify.BlobAudit;
import dev.tidemark.verify.CapShare;
import dev.tidemark.verify.Finding;
import dev.tidemark.verify.LeftRowCounts;
import dev.tidemark.verify.MirrorVerifier;
import dev.tidemark.verify.SinkAudit;
import dev.tidemark.verify.TopicHistory;
import dev.tidemark.verify.VerifiedTables;
import dev.tidemark.verify.Verifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "verify",
    description = "Proves that the output equals the source, and names the rows that differ.")
final class VerifyCommand implements Callable<Integer> {
  private static final long MAX_BUDGET_BYTES = 256 << 20;

  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;
  @Mixin private RequestOptions request;

  @Option(
      names = "--target",
      paramLabel = "URL",
      description = "Compare the database that tidemark mirror keeps, and not the topics.")
  private @Nullable String targetUrl;

  @Override
  public Integer call() {
    Config config = configOption.loadRunning();
    List<Finding> findings;
    List<String> notes = new ArrayList<>();
    Target target =
        targetUrl == null ? null : MirrorTarget.of("--target", targetUrl, config).target();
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
      List<Placement> chosen =
          request.tables().isEmpty() ? List.of() : control.tables(request.tables());
      VerifiedTables tables = new VerifiedTables(config, pipeline.catalog(), pipeline.progress());
      if (target != null) {
        MirrorVerifier mirror = new MirrorVerifier(access, target, request.timeout(), budgetBytes);
        findings =
            request.tables().isEmpty()
                ? mirror.verifyAll(tables::hasRows)
                : mirror.verify(chosen.stream().map(Placement::table).toList());
        return report(findings, tables.note().stream().toList());
      }
      Verifier verifier = new Verifier(access, request.timeout(), budgetBytes);
      findings =
          request.tables().isEmpty()
              ? verifier.verifyAll(config::includes, tables::leavesOut)
              : verifier.verify(chosen);
      findings = blobs.amend(findings, pipeline.blobs()::missing);
      TopicHistory history = new TopicHistory();
      pipeline.readSchemas(history::accept);
      int shards = pipeline.shards();
      Supplier<Stream<LaneProgress>> lanes = () -> pipeline.progress().allLanes(shards);
      LeftRowCounts counts = new LeftRowCounts();
      findings =
          new SinkAudit(
                  new SinkAudit.Access(
                      lanes,
                      pipeline.topicReader(),
                      history,
                      counts,
                      budgetBytes,
                      config.node().spillDirectory()))
              .amend(findings);
      notes.addAll(
          counts.sentences(
              Stream.concat(history.lastReports(), lanes.get()),
              ended -> chosen.isEmpty() || chosen.stream().anyMatch(one -> areKin(one, ended))));
      tables.note().ifPresent(notes::add);
    }
    return report(findings, notes);
  }

  /** Returns the exit code. */
  private int report(List<Finding> findings, List<String> notes) {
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
    notes.forEach(terminal::say);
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

  /** Whether they have one name, or are partitions of one table. */
  private static boolean areKin(Placement one, Placement other) {
    return one.table().equals(other.table())
        || !Collections.disjoint(one.parents(), other.parents());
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

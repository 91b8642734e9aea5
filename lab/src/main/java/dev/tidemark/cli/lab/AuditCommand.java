package dev.tidemark.cli.lab;

import dev.tidemark.audit.Audit;
import dev.tidemark.audit.AuditPart;
import dev.tidemark.checker.Verdict;
import dev.tidemark.cli.ConfigOption;
import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.status.Units;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    showDefaultValues = true,
    description = "Checks a big trial on the store by digests, as the output is written.")
final class AuditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConfigOption configOption;

  @Option(names = "--parts", description = "How many processes share the work.")
  private int parts = 1;

  @Option(names = "--part", description = "Which of them this is, from 0.")
  private int part;

  @Option(
      names = "--delete-checked",
      description = "Deletes records from Kafka once read, so no other consumer gets them.")
  private boolean delete;

  @Option(names = "--quiet-seconds", description = "Finishes after this long without a write.")
  private int quietSeconds = 10;

  @Override
  public Integer call() {
    if (part < 0 || part >= parts || quietSeconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--part must lie below --parts, and --quiet-seconds above 0");
    }
    Config config = configOption.load();
    if (!config.source().url().startsWith("store://")) {
      throw new ConfigException("audit needs a store:// source; for PostgreSQL, use verify");
    }
    try (Audit audit = new Audit(config, new AuditPart(part, parts))) {
      Verdict verdict =
          audit.finish(
              Duration.ofSeconds(quietSeconds), delete, spec.commandLine().getErr()::println);
      verdict.findings().stream()
          .map(Units::printable)
          .forEach(spec.commandLine().getOut()::println);
      spec.commandLine().getOut().println(verdict.summary());
      return verdict.exact() ? 0 : 1;
    }
  }
}

package dev.tidemark.cli;

import dev.tidemark.config.ConfigException;
import dev.tidemark.control.Control;
import dev.tidemark.control.Remedy;
import dev.tidemark.model.table.Placement;
import dev.tidemark.status.Units;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "resnapshot", description = "Reads tables again, and emits any difference.")
final class ResnapshotCommand implements Runnable {
  @Mixin private Terminal terminal;
  @Mixin private ConfigOption config;
  @Mixin private RequestOptions request;

  @Option(names = "--all", description = "Every table.")
  private boolean all;

  @Option(names = "--fresh", description = "Emits every row again, whatever the topic still holds.")
  private boolean fresh;

  @Option(
      names = "--emptied",
      description = "With --fresh: confirms that every sink has been emptied of the tables.")
  private boolean emptied;

  @Override
  public void run() {
    if (all != request.tables().isEmpty()) {
      throw new ConfigException("give either the tables' names or --all");
    }
    if (emptied && !fresh) {
      throw new ConfigException("--emptied goes only with --fresh");
    }
    Remedy remedy = emptied ? Remedy.EMPTIED : fresh ? Remedy.FRESH : Remedy.REPAIR;
    try (Control control = new Control(config.loadRunning())) {
      List<Placement> tables = new ArrayList<>(control.tables(request.tables()));
      // One that has failed is not streaming, and this command mends it.
      List<Placement> unread = tables.stream().filter(control::isStreaming).toList();
      if (!unread.isEmpty() && !request.tables().isEmpty()) {
        throw new ConfigException(
            "%s has copy = false, so it is never read; remove that key to have it copied"
                .formatted(unread.getFirst().table()));
      }
      tables.removeAll(unread);
      for (Placement table : tables) {
        if (control.ignoresDrops(table)) {
          terminal.say(
              "Drop %s only once it is live. Rows that are deleted for a new copy are in no topic until then, despite on_drop = \"ignore\"."
                  .formatted(table.table()));
        }
      }
      control.resnapshot(tables, remedy, request.timeout());
      terminal.say("Reading " + Units.count(tables.size(), "table") + " again.");
    }
  }
}

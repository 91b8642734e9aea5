package dev.tidemark.cli.lab;

import dev.tidemark.cli.ExtraCommands;
import java.util.List;

/** The commands of the test bench, none of which a node needs. */
public final class LabCommands implements ExtraCommands {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        StoreCommand.class,
        DemoCommand.class,
        LoadCommand.class,
        AuditCommand.class,
        BenchCommand.class,
        TrialCommand.class,
        MeterCommand.class);
  }
}

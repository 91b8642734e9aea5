package dev.tidemark.cli;

import java.util.List;

/** Commands that another jar on the class path adds, through {@link java.util.ServiceLoader}. */
public interface ExtraCommands {
  /** Classes with picocli's {@code Command} annotation. */
  List<Class<?>> commands();
}

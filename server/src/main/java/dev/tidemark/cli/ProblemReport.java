package dev.tidemark.cli;

import static java.util.Objects.requireNonNull;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.status.Units;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Prints what {@code check} has found. What needs a person comes first, then what the set-up script
 * fixes, then the notes.
 *
 * @param grouped whether tables with the same problem share an entry
 */
record ProblemReport(Terminal terminal, boolean grouped) {
  private static final int NAMED_TABLES = 5;

  /** Returns whether there were only notes. */
  boolean print(String subject, List<Problem> found) {
    List<Problem> problems = found.stream().filter(problem -> !problem.tolerated()).toList();
    List<Problem> scripted = problems.stream().filter(Problem::scripted).toList();
    terminal.say(
        subject + ": " + (problems.isEmpty() ? "ok" : Units.count(problems.size(), "problem")));
    print(
        problems.stream()
            .filter(problem -> !problem.scripted())
            .sorted(Comparator.comparing(problem -> !problem.fatal()))
            .toList());
    if (!scripted.isEmpty()) {
      terminal.say(
          "The script that `tidemark check --sql` prints fixes %s:"
              .formatted(scripted.size() == problems.size() ? "these" : "the rest"));
      print(scripted);
    }
    print(found.stream().filter(Problem::tolerated).toList());
    return problems.isEmpty();
  }

  private void print(List<Problem> problems) {
    Map<List<String>, List<Problem>> entries = new LinkedHashMap<>();
    for (Problem problem : problems) {
      Problem.Group group = problem.group();
      List<String> key =
          grouped && group != null
              ? List.of(group.cause(), group.remedy())
              : List.of(problem.cause(), problem.remedy());
      entries.computeIfAbsent(key, _ -> new ArrayList<>()).add(problem);
    }
    entries.values().forEach(this::printEntry);
  }

  private void printEntry(List<Problem> alike) {
    Problem first = alike.getFirst();
    Problem.Group group = first.group();
    String label = first.tolerated() ? "     note: " : "  problem: ";
    if (group == null || alike.size() == 1) {
      terminal.say(label + first.cause());
      terminal.say("      fix: " + first.remedy());
      return;
    }
    List<String> named =
        alike.stream()
            .limit(NAMED_TABLES)
            .map(problem -> requireNonNull(problem.group()).member())
            .toList();
    int others = alike.size() - named.size();
    terminal.say(label + alike.size() + " " + group.cause());
    terminal.say(
        "           "
            + String.join(", ", named)
            + (others == 0 ? "" : " and " + others + " more, which --all lists"));
    if (!first.scripted()) {
      terminal.say("      fix: " + group.remedy());
    }
  }
}

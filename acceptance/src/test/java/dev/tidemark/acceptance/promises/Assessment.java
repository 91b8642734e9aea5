package dev.tidemark.acceptance.promises;

import com.google.errorprone.annotations.FormatMethod;
import dev.tidemark.acceptance.history.History;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The broken promises of a history, each with its first few cases. */
public final class Assessment {
  private static final int MAX_CASES = 20;

  private final Map<Promise, List<String>> cases = new EnumMap<>(Promise.class);
  private final Map<String, Long> figures = new TreeMap<>();

  private Assessment() {}

  public static Assessment of(History history) {
    Assessment assessment = new Assessment();
    history.output.findings().forEach(finding -> assessment.broken(Promise.OUTPUT, "%s", finding));
    Conduct.check(history, assessment);
    Erasure.check(history, assessment);
    Compaction.check(history, assessment);
    Soundness.check(history, assessment);
    return assessment;
  }

  @FormatMethod
  void broken(Promise promise, String format, Object... values) {
    List<String> found = cases.computeIfAbsent(promise, _ -> new ArrayList<>());
    if (found.size() < MAX_CASES) {
      found.add(format.formatted(values));
    }
  }

  /** Returns the figure's new total. */
  long count(String figure, long amount) {
    return figures.merge(figure, amount, Long::sum);
  }

  void peak(String figure, long value) {
    figures.merge(figure, value, Math::max);
  }

  public Set<Promise> brokenPromises() {
    return cases.keySet();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(figures.toString());
    cases.forEach(
        (promise, found) -> found.forEach(one -> text.append("\n  " + promise + ": " + one)));
    return text.toString();
  }
}

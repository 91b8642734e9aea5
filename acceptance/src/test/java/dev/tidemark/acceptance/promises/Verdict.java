package dev.tidemark.acceptance.promises;

import com.google.errorprone.annotations.FormatMethod;
import dev.tidemark.acceptance.history.History;
import dev.tidemark.acceptance.history.Lane;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The broken promises of a history, each with its first few cases. */
public final class Verdict {
  private static final int MAX_CASES = 8;

  private final Map<Promise, List<String>> cases = new EnumMap<>(Promise.class);
  private final Map<String, Long> figures = new TreeMap<>();

  private Verdict() {}

  public static Verdict on(History history) {
    Verdict verdict = new Verdict();
    Exactness.check(history, verdict);
    Completeness.check(history, verdict);
    Stability.check(history, verdict);
    Thrift.check(history, verdict);
    Progress.check(history, verdict);
    Schemas.check(history, verdict);
    Conduct.check(history, verdict);
    Erasure.check(history, verdict);
    for (String figure :
        List.of(
            "exact comparisons",
            "commits matched to events",
            "early events",
            "digests",
            "calm events")) {
      if (verdict.figures.getOrDefault(figure, 0L) == 0) {
        verdict.broken(Promise.SOUND_TRIAL, "no %s", figure);
      }
    }
    verdict.countStrikes(history);
    return verdict;
  }

  /** A fault met its copy if the table's next report was not live yet. */
  private void countStrikes(History history) {
    if (history.strikes.isEmpty()) {
      return;
    }
    long met =
        history.strikes.entrySet().stream()
            .flatMap(strike ->
                history.claimsOf(new Lane(strike.getValue(), 0)).stream()
                    .filter(claim -> claim.pos() > strike.getKey())
                    .limit(1))
            .filter(claim -> !claim.live())
            .count();
    count("faults amid an uncapped copy", met);
    if (met == 0) {
      broken(Promise.SOUND_TRIAL, "every copy ended before its fault");
    }
  }

  /** Runs just the check that is in charge of the promise, which is much quicker. */
  public static boolean breaks(History history, Promise promise) {
    Verdict verdict = new Verdict();
    switch (promise) {
      case EXACT -> Exactness.check(history, verdict);
      case NOTHING_LOST, SOUND_TRIAL -> Completeness.check(history, verdict);
      case STABLE, EARLY -> Stability.check(history, verdict);
      case THRIFTY -> Thrift.check(history, verdict);
      case PROGRESS -> Progress.check(history, verdict);
      case SCHEMAS -> Schemas.check(history, verdict);
      case PURGED -> Erasure.check(history, verdict);
      case HARMLESS, PROMPT, COMMANDS, DISCREET -> Conduct.check(history, verdict);
    }
    return verdict.cases.containsKey(promise);
  }

  @FormatMethod
  void broken(Promise promise, String format, Object... values) {
    List<String> found = cases.computeIfAbsent(promise, _ -> new ArrayList<>());
    if (found.size() < MAX_CASES) {
      found.add(format.formatted(values));
    }
  }

  void count(String figure, long amount) {
    figures.merge(figure, amount, Long::sum);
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

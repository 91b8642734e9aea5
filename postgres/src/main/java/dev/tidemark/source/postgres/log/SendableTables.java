package dev.tidemark.source.postgres.log;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the tables whose rows the server can send of one transaction, at which it has failed
 * without saying whose row it was. Each trial reads that transaction by some {@link Single}s, and
 * delivers nothing.
 *
 * <p>The first trials name all, until the server misses none that is needed. The others split each
 * set that fails. What is left is every single that passes alone, so each relay finds the same. A
 * group stands for its singles until it fails by itself, which only saves names and trials.
 *
 * <p>Version 14 may leave out a partition's changes if a stream has several names. So trials with
 * one name count those, and the reading that counts is repeated until it has them all.
 */
final class SendableTables {
  private static final Pattern NAME =
      Pattern.compile("tidemark\\$\\w+\\$\\d+\\$\\d+(\\$late)?(\\$alone)?");

  private final List<String> usual;
  private final boolean skipsMissing;
  private final List<Single> candidates;
  private final Set<Single> failing = new HashSet<>();
  private final Set<String> failingGroups = new HashSet<>();
  private final Deque<List<Single>> untried = new ArrayDeque<>();

  /** The tables that the server has described in this trial. The failing one is among them. */
  private final SequencedSet<Long> described = new LinkedHashSet<>();

  /** By table, the number of changes in this reading. */
  private final Map<Long, Long> changes = new HashMap<>();

  /** The same for each single that is read alone, has passed and has any. */
  private final Map<Single, Long> expected = new HashMap<>();

  private boolean namesAll = true;

  /**
   * @param usual the publications by which the transaction has failed
   * @param skipsMissing whether the server only warns of a publication that is younger than a
   *     change, as it does from version 18 on
   */
  SendableTables(List<Single> singles, long txid, List<String> usual, boolean skipsMissing) {
    this.usual = usual;
    this.skipsMissing = skipsMissing;
    candidates = new ArrayList<>(singles);
    candidates.removeIf(one -> one.made() > txid && !mayBeMissing(one));
  }

  boolean isSearching() {
    return !candidates.isEmpty() && (namesAll || !untried.isEmpty());
  }

  /** Whether no table can be saved. */
  boolean isEmpty() {
    return candidates.isEmpty() || failing.size() == candidates.size();
  }

  /** For the next trial, or else for the reading that counts. */
  List<String> publications() {
    if (!isSearching()) {
      List<Single> passing = candidates.stream().filter(one -> !failing.contains(one)).toList();
      // Only the names after a partition's own can cost its changes.
      List<String> names =
          Stream.concat(
                  names(passing.stream().filter(one -> !one.isReadAlone()).toList()).stream(),
                  passing.stream().filter(expected::containsKey).map(Single::name))
              .toList();
      return names.isEmpty() ? List.of(passing.getFirst().name()) : names;
    }
    // With the usual ones it cannot get past the transaction, so no later one can miss a name.
    return namesAll
        ? Stream.concat(namesToCheck().stream(), usual.stream()).toList()
        : names(untried.element());
  }

  /** The tables of which the reading that counts has every change, in rising order. */
  List<Long> sent() {
    Set<Long> failed = new HashSet<>(failing.stream().map(Single::relation).toList());
    return candidates.stream()
        .filter(one -> one.intact() && !failed.contains(one.relation()))
        .map(Single::relation)
        .sorted()
        .distinct()
        .toList();
  }

  /** Call before each reading. */
  void begin() {
    described.clear();
    changes.clear();
  }

  void described(long relation) {
    described.addLast(relation);
  }

  void changed(long relation) {
    changes.merge(relation, 1L, Long::sum);
  }

  /**
   * Whether the reading that counts, which is at its commit, lacks changes that a trial has had.
   */
  boolean lacksChanges() {
    return expected.entrySet().stream()
        .anyMatch(one -> changes.getOrDefault(one.getKey().relation(), 0L) < one.getValue());
  }

  /** Whether the server's error or warning is about a single that was made after some change. */
  static boolean namesASingle(String report) {
    return NAME.matcher(report).find();
  }

  /** Whether all that the server reports in this trial concerns the transaction. */
  boolean namesAll() {
    return namesAll && isSearching();
  }

  /** Whether that warning spoils the trial. If so, {@link #missed} must follow. */
  boolean needs(String warning) {
    return namesAll()
        && warning.contains("$late")
        && named(warning).filter(one -> !mayBeMissing(one)).isPresent();
  }

  /** Gives up the single that this report names, with all that were made together with it. */
  void missed(String report) {
    Optional<Single> missing = named(report);
    candidates.removeIf(one -> missing.isEmpty() || one.made() == missing.get().made());
  }

  void passed() {
    if (namesAll) {
      push(List.of(planTrials()));
    } else {
      untried.remove().stream()
          .filter(one -> one.isReadAlone() && changes.containsKey(one.relation()))
          .forEach(one -> expected.put(one, changes.get(one.relation())));
    }
  }

  /** The server could not send a row. */
  void failed() {
    if (namesAll) {
      List<Single> others = planTrials();
      if (others.stream().map(Single::relation).anyMatch(described::contains)) {
        split(others);
      } else {
        push(List.of(others));
      }
      return;
    }
    List<Single> tried = untried.remove();
    List<String> names = names(tried);
    if (described.isEmpty()) {
      // The server fails before it asks whose row it is, so no choice of tables helps.
      candidates.clear();
    } else if (names.size() > 1) {
      split(tried);
    } else if (names.getFirst().equals(tried.getFirst().name())) {
      failing.add(tried.getFirst());
    } else {
      failingGroups.add(names.getFirst());
      if (tried.getFirst().isReadAlone()) {
        push(byName(tried).values());
      } else {
        split(tried);
      }
    }
  }

  /** Plans a trial for each name that must be alone, and returns the other singles. */
  private List<Single> planTrials() {
    namesAll = false;
    push(byName(candidates.stream().filter(Single::isReadAlone).toList()).values());
    return candidates.stream().filter(one -> !one.isReadAlone()).toList();
  }

  /** In two, of which one has the later half of the tables that were described. */
  private void split(List<Single> tried) {
    Set<Long> relations = tried.stream().map(Single::relation).collect(toSet());
    List<Long> possible = described.stream().filter(relations::contains).toList();
    Set<Long> suspects = Set.copyOf(possible.subList(possible.size() / 2, possible.size()));
    List<List<Single>> parts = List.copyOf(byName(tried).values());
    List<List<Single>> first = new ArrayList<>();
    List<List<Single>> rest = new ArrayList<>();
    for (List<Single> part : parts) {
      (part.stream().anyMatch(one -> suspects.contains(one.relation())) ? first : rest).add(part);
    }
    if (rest.isEmpty() || first.isEmpty()) {
      first = parts.subList(0, parts.size() / 2);
      rest = parts.subList(parts.size() / 2, parts.size());
    }
    push(Stream.of(rest, first).map(half -> half.stream().flatMap(List::stream).toList()).toList());
  }

  private void push(Collection<List<Single>> trials) {
    trials.stream().filter(trial -> !trial.isEmpty()).forEach(untried::push);
  }

  /** Before version 18, the server must be asked about each single, as any may be missing. */
  private List<String> namesToCheck() {
    return skipsMissing ? names(candidates) : candidates.stream().map(Single::name).toList();
  }

  private List<String> names(List<Single> singles) {
    return List.copyOf(byName(singles).keySet());
  }

  /** By the publication that is named for them. No trial has only a part of a group that serves. */
  private Map<String, List<Single>> byName(List<Single> singles) {
    return singles.stream()
        .collect(
            groupingBy(
                one ->
                    one.group() == null || failingGroups.contains(one.group())
                        ? one.name()
                        : one.group(),
                LinkedHashMap::new,
                toList()));
  }

  /** A table has no changes from before a single that was made as it was published. */
  private boolean mayBeMissing(Single single) {
    return skipsMissing && !single.late();
  }

  private Optional<Single> named(String report) {
    return NAME.matcher(report)
        .results()
        .flatMap(name -> candidates.stream().filter(one -> one.name().equals(name.group())))
        .findFirst();
  }
}

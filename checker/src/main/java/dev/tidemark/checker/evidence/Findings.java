package dev.tidemark.checker.evidence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The broken promises found so far. Safe to share between threads. It holds no row values. */
public final class Findings {
  private static final int KEPT_PER_KIND = 2;
  private static final int KEPT = 60;
  private static final Pattern NUMBERS = Pattern.compile("\\b[0-9a-f]+\\b");

  private final List<String> kept = new ArrayList<>();
  private final Map<String, Integer> perKind = new HashMap<>();
  private long dropped;

  public synchronized void add(String table, String finding) {
    // One fault can repeat at every later position, and must not crowd out the others.
    String kind = table + NUMBERS.matcher(finding).replaceAll("");
    if (kept.size() < KEPT && perKind.merge(kind, 1, Integer::sum) <= KEPT_PER_KIND) {
      kept.add(table + ": " + finding);
    } else {
      dropped++;
    }
  }

  public synchronized List<String> list() {
    List<String> all = new ArrayList<>(kept);
    if (dropped > 0) {
      all.add("and " + dropped + " more");
    }
    return all;
  }
}

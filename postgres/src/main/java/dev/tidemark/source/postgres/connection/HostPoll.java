package dev.tidemark.source.postgres.connection;

import dev.tidemark.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Asks several hosts at once, and keeps the best answer. It ends when each has replied, or shortly
 * after the first answer, because a host that has lost its power never replies.
 */
final class HostPoll<T> {
  /** How long the other hosts have to give a better answer. */
  private static final Duration GRACE = Duration.ofMillis(250);

  private static final Duration ASK_AGAIN = Duration.ofMillis(200);

  private final List<Supplier<T>> hosts;
  private final Consumer<T> discard;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private final SortedMap<Integer, T> answers = new TreeMap<>();
  private final SortedMap<Integer, SourceException> refusals = new TreeMap<>();
  private final Set<Integer> replied = new HashSet<>();
  private boolean decided;

  /** {@code discard} is given every answer but the chosen one, even those that come later. */
  HostPoll(List<Supplier<T>> hosts, Consumer<T> discard) {
    this.hosts = hosts;
    this.discard = discard;
  }

  /** Of equal answers, the first host's wins. Anything but a refusal is a bug, and is passed on. */
  T best(Comparator<T> order) {
    for (int index = 0; index < hosts.size(); index++) {
      int host = index;
      Thread.startVirtualThread(() -> ask(host));
    }
    List<T> unwanted = new ArrayList<>();
    try {
      try {
        over.join();
      } finally {
        unwanted.addAll(decide());
      }
      T best = unwanted.stream().max(order).orElseThrow(this::noAnswer);
      unwanted.remove(best);
      return best;
    } finally {
      unwanted.forEach(discard);
    }
  }

  /** A standby is asked again while a silent host is awaited, as it may be promoted meanwhile. */
  private void ask(int host) {
    while (!over.isDone()) {
      try {
        T answer = hosts.get(host).get();
        if (!accept(host, answer)) {
          discard.accept(answer);
        }
        return;
      } catch (SourceException e) {
        refuse(host, e);
        LockSupport.parkNanos(ASK_AGAIN.toNanos());
      } catch (RuntimeException | Error e) {
        over.completeExceptionally(e);
      }
    }
  }

  private synchronized boolean accept(int host, T answer) {
    if (decided) {
      return false;
    }
    answers.put(host, answer);
    var _ = over.completeOnTimeout(null, GRACE.toMillis(), TimeUnit.MILLISECONDS);
    countReply(host);
    return true;
  }

  private synchronized void refuse(int host, SourceException refusal) {
    refusals.putIfAbsent(host, refusal);
    countReply(host);
  }

  private void countReply(int host) {
    replied.add(host);
    if (replied.size() == hosts.size()) {
      over.complete(null);
    }
  }

  private synchronized List<T> decide() {
    decided = true;
    return List.copyOf(answers.values());
  }

  private synchronized SourceException noAnswer() {
    String message =
        refusals.values().stream()
            .map(SourceException::getMessage)
            .collect(Collectors.joining("; ", "no host of source.url is a usable primary: ", ""));
    return refusals.values().stream().anyMatch(SourceException::isCrowded)
        ? SourceException.crowded(message, null)
        : new SourceException(message);
  }
}

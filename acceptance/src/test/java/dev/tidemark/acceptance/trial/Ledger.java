package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Step;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** What all writers have sent, and what the source answered. */
final class Ledger {
  private final Queue<Sent> sent = new ConcurrentLinkedQueue<>();
  private final AtomicLong receipts = new AtomicLong();

  long nextReceipt() {
    return receipts.incrementAndGet();
  }

  void add(long receipt, List<Step> steps, Sent.Answer answer) {
    sent.add(new Sent(receipt, steps, answer, System.currentTimeMillis(), null));
  }

  List<Sent> all() {
    return List.copyOf(sent);
  }
}

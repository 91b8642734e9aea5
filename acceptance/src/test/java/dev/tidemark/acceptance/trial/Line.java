package dev.tidemark.acceptance.trial;

import dev.tidemark.acceptance.history.Sent;
import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.process.Time;
import dev.tidemark.acceptance.source.Database;
import java.util.ArrayList;
import java.util.List;

/** One connection of the application, which outlives crashes and records what it sends. */
final class Line implements AutoCloseable {
  private final Database database;
  private final Ledger ledger;
  private final List<String> failures = new ArrayList<>();
  private Database.Session session;

  Line(Database database, Ledger ledger) throws Exception {
    this.database = database;
    this.ledger = ledger;
    settle(ledger.nextReceipt());
  }

  /** Returns whether the transaction is committed. If no answer comes, it asks once it can. */
  boolean send(long receipt, List<Step> steps, boolean commit) throws Exception {
    try {
      session.run(receipt, steps, commit);
    } catch (Exception e) {
      failures.add(e.toString());
      ledger.add(receipt, steps, Sent.Answer.NONE);
      return settle(receipt);
    }
    ledger.add(receipt, steps, commit ? Sent.Answer.ACKNOWLEDGED : Sent.Answer.ROLLED_BACK);
    return commit;
  }

  private boolean settle(long receipt) throws Exception {
    boolean[] committed = {false};
    Time.await(
        "the source",
        () -> {
          close();
          try {
            session = database.connect();
            committed[0] = session.hasReceipt(receipt);
            return true;
          } catch (Exception sourceIsDown) {
            return false;
          }
        });
    return committed[0];
  }

  List<String> failures() {
    return failures;
  }

  @Override
  public void close() {
    if (session != null) {
      session.close();
      session = null;
    }
  }
}

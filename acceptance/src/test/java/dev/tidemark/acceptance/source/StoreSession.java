package dev.tidemark.acceptance.source;

import dev.tidemark.acceptance.history.Step;
import dev.tidemark.acceptance.history.Table;
import dev.tidemark.model.row.Image;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.ColumnSpec;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns steps into the store's transactions. All sessions share the columns and the answers. */
record StoreSession(
    StoreClient client,
    Map<Table, Long> relations,
    Map<Table, List<String>> columns,
    long receipts,
    Map<Long, Commit> answers)
    implements Database.Session {

  @Override
  public void run(long receipt, List<Step> steps, boolean commit) {
    Transaction transaction = new Transaction();
    steps.forEach(step -> add(transaction, step));
    transaction.insert(receipts, Image.of(List.of(Long.toString(receipt))));
    if (commit) {
      answers.put(receipt, client.commit(transaction));
    } else {
      client.begin(transaction).rollBack();
    }
  }

  private void add(Transaction transaction, Step step) {
    long relation = relations.get(step.table());
    List<String> names = columns.get(step.table());
    switch (step) {
      case Step.Truncate _ -> transaction.truncate(relation);
      case Step.AddColumn(Table table, String name, String fill) -> {
        transaction.define(
            new Operation.AddColumn(relation, new ColumnSpec(name, ColumnType.TEXT, true), fill));
        columns.put(table, Stream.concat(names.stream(), Stream.of(name)).distinct().toList());
      }
      case Step.Rewrite _, Step.Swap _ ->
          throw new IllegalArgumentException("the store has no such DDL");
      case Step.Change change when change.before() == null ->
          transaction.insert(relation, Image.of(change.after().values(names)), change.count());
      case Step.Change change when change.after() == null ->
          transaction.delete(
              relation, Condition.row(change.before().values(names)), change.count());
      case Step.Change change -> {
        List<Edit> edits = new ArrayList<>();
        names.forEach(name -> edits.add(Edit.set(edits.size(), change.after().get(name))));
        transaction.update(
            relation, Condition.row(change.before().values(names)), edits, change.count());
      }
    }
  }

  @Override
  public boolean hasReceipt(long receipt) {
    List<Condition> own = List.of(Condition.same(0, Long.toString(receipt)));
    return client.commit(new Transaction().delete(receipts, own, 1)).rows() == 1;
  }

  @Override
  public void close() {
    client.close();
  }
}

package dev.tidemark.store;

import static dev.tidemark.store.EmbeddedStore.row;
import static dev.tidemark.store.EmbeddedStore.same;

import dev.tidemark.model.row.Image;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Condition;
import dev.tidemark.store.protocol.Edit;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Transactions that fight over a few rows of a keyed table and two keyless ones. */
record RandomWrites(List<Long> relations) {
  static RandomWrites create(StoreClient client) {
    List<TableSpec> specs =
        List.of(
            EmbeddedStore.keyedSpec("keyed"),
            EmbeddedStore.keylessSpec("indexed", List.of(List.of(1), List.of(0, 2))),
            EmbeddedStore.keylessSpec("heap", List.of()));
    return new RandomWrites(client.create(specs).stream().map(TableDefinition::relation).toList());
  }

  /** The keyed table refuses some of these as duplicates. */
  Transaction next(Random random) {
    Transaction transaction = new Transaction();
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      int table = random.nextInt(relations.size());
      long relation = relations.get(table);
      int id = random.nextInt(table == 0 ? 60 : 6);
      Integer depot = random.nextInt(5) == 0 ? null : random.nextInt(3);
      List<Condition> where =
          switch (random.nextInt(4)) {
            case 0 -> same(1, depot);
            case 1 -> List.of(Condition.atLeast(0, "" + id), Condition.below(0, "" + (id + 2)));
            case 2 -> Condition.row(Image.values(row(id, depot), 3));
            default -> same(0, id);
          };
      long limit = random.nextInt(8) == 0 ? Transaction.ALL : 1 + random.nextInt(2);
      int kind = random.nextInt(400);
      if (kind == 0) {
        transaction.truncate(relation);
      } else if (kind < 200) {
        transaction.insert(relation, row(id, depot), table == 0 ? 1 : 1 + random.nextInt(3));
      } else if (kind < 300) {
        Edit edit = random.nextBoolean() ? Edit.add(0, 1) : Edit.set(1, "" + random.nextInt(3));
        transaction.update(relation, where, List.of(edit), limit);
      } else {
        transaction.delete(relation, where, limit);
      }
    }
    return transaction;
  }

  /** Empty if it was refused as a duplicate. */
  Optional<Commit> commitNext(StoreClient client, Random random) {
    try {
      return Optional.of(client.commit(next(random)));
    } catch (StoreException e) {
      if (e.reason() != StoreException.Reason.DUPLICATE) {
        throw e;
      }
      return Optional.empty();
    }
  }
}

package dev.tidemark.source.store;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.store.protocol.TableDefinition;

/** An edit of a gate, as a message in the store's log. */
record LoggedEdit(Occasion.Edit edit, TableDefinition table) {
  private static final int VERSION = 1;

  /** No pipeline's name has a slash. */
  static String channel(String pipeline) {
    return pipeline + "/gates";
  }

  static LoggedEdit decode(Slice bytes) {
    return Envelope.openJson("an edit of a gate", VERSION, bytes, LoggedEdit.class);
  }

  Slice encode() {
    return Slice.of(Envelope.sealJson(VERSION, this));
  }
}

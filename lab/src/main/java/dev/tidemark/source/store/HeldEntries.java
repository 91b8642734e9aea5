package dev.tidemark.source.store;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.Description;
import dev.tidemark.source.HeldEvents;
import dev.tidemark.source.LogListener;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a part of one transaction for another listener. */
final class HeldEntries implements LogListener, AutoCloseable {
  private static final int CHANGE = 0;
  private static final int TRUNCATE = 1;
  private static final int MARK = 2;
  private static final int ALTERATION = 3;
  private static final int VERSION = 1;

  private final HeldEvents events;

  HeldEntries(Path spillDirectory) {
    events = new HeldEvents(spillDirectory);
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    throw new IllegalStateException("only entries are held");
  }

  @Override
  public void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after) {
    events.add(CHANGE, relation, layout, before, after);
  }

  @Override
  public void truncate(long relation) {
    events.add(TRUNCATE, relation, 0, null, null);
  }

  @Override
  public void altered(long relation, Description now, boolean imagesChanged) {
    Slice json = Slice.of(Envelope.sealJson(VERSION, now));
    events.add(ALTERATION, relation, imagesChanged ? 1 : 0, json, null);
  }

  @Override
  public void mark(Slice mark) {
    events.add(MARK, 0, 0, mark, null);
  }

  @Override
  public void commit() {
    throw new IllegalStateException("only entries are held");
  }

  /** Gives each entry in order, as a call that is valid only meanwhile, and forgets them. */
  void drain(Consumer<Consumer<LogListener>> entries) {
    events.drain((kind, relation, number, first, second) ->
        entries.accept(next -> {
          switch (kind) {
            case CHANGE -> next.change(relation, number, first, second);
            case TRUNCATE -> next.truncate(relation);
            case MARK -> next.mark(requireNonNull(first));
            default -> next.altered(relation, description(requireNonNull(first)), number != 0);
          }
        }));
  }

  @Override
  public void close() {
    events.close();
  }

  private static Description description(Slice json) {
    return Envelope.openJson("a description", VERSION, json, Description.class);
  }
}

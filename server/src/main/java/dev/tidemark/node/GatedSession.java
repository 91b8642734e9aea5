package dev.tidemark.node;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A session that holds a place at a {@link Gate}. */
record GatedSession(Session session, Gate.Pass pass) implements Session {
  @Override
  public String identity() {
    return session.identity();
  }

  @Override
  public long boot() {
    return session.boot();
  }

  @Override
  public void setUp() {
    session.setUp();
  }

  @Override
  public List<Listing> list() {
    return pass.answered(session.list());
  }

  @Override
  public List<Description> capture(List<TableName> tables) {
    return session.capture(tables);
  }

  @Override
  public List<TableColumns> columns(List<Long> relations) {
    return session.columns(relations);
  }

  @Override
  public void editGates(List<Occasion.Edit> edits) {
    session.editGates(edits);
  }

  @Override
  public boolean release(List<TableName> tables) {
    return session.release(tables);
  }

  @Override
  public List<Fingerprint> fingerprints(List<Long> relations) {
    return session.fingerprints(relations);
  }

  @Override
  public long noteCatalogReach(long reach) {
    return session.noteCatalogReach(reach);
  }

  @Override
  public long noteSeqBase(long base) {
    return session.noteSeqBase(base);
  }

  @Override
  public long server() {
    return session.server();
  }

  @Override
  public Token token() {
    return pass.answered(session.token());
  }

  @Override
  public long mark(List<byte[]> marks) {
    return pass.answered(session.mark(marks));
  }

  @Override
  public Snapshot snapshot(Shape shape) {
    return pass.answered(session.snapshot(shape));
  }

  @Override
  public String readsFrom() {
    return session.readsFrom();
  }

  @Override
  public void readWhole(List<Shape> shapes, Consumer<Slice> images, Consumer<Token> ends) {
    session.readWhole(shapes, images, ends);
  }

  @Override
  public Optional<Snapshot> join(Shape shape, String shared) {
    return session.join(shape, shared);
  }

  @Override
  public List<Shape> shapes(List<Long> relations) {
    return session.shapes(relations);
  }

  @Override
  public Protection protection() {
    return session.protection();
  }

  @Override
  public void close() {
    pass.close();
  }
}

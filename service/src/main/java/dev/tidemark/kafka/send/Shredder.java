package dev.tidemark.kafka.send;

import java.util.Collection;

/** Encodes drafts and drops them. Nothing is stored, so nothing that waits for that is run. */
public final class Shredder implements Drafts.Outlet {
  @Override
  public boolean hasBacklog() {
    return false;
  }

  @Override
  public void awaitRoom() {}

  @Override
  public void write(Collection<Draft> drafts) {
    for (Draft draft : drafts) {
      var _ = draft.batch().seal();
    }
  }

  @Override
  public void commit(Collection<Draft> drafts, Runnable then) {
    write(drafts);
  }
}

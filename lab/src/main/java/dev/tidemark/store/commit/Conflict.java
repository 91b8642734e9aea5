package dev.tidemark.store.commit;

/** Another transaction is in the way. This one must give up its locks and start again. */
final class Conflict extends RuntimeException {
  private static final long serialVersionUID = 1;

  Conflict() {
    super(null, null, false, false);
  }
}

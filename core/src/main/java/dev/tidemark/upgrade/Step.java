package dev.tidemark.upgrade;

/** One change to the stored state. It writes nothing itself, and may be run more than once. */
interface Step {
  void apply(OldData old);
}

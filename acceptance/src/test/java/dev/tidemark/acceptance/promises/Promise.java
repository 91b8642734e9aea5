package dev.tidemark.acceptance.promises;

public enum Promise {
  /** All that the checker judges: P1 to P3, and the topics progress, early and schemas. */
  OUTPUT,
  HARMLESS,
  PROMPT,
  COMMANDS,
  DISCREET,
  PURGED,
  COMPACTED,
  /**
   * Not Tidemark's promise: the history must agree with the source, and must have tested something.
   */
  SOUND_TRIAL
}

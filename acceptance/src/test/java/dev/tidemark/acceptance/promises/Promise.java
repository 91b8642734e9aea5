package dev.tidemark.acceptance.promises;

public enum Promise {
  EXACT,
  NOTHING_LOST,
  STABLE,
  HARMLESS,
  PROMPT,
  THRIFTY,
  PROGRESS,
  EARLY,
  SCHEMAS,
  COMMANDS,
  DISCREET,
  PURGED,
  /**
   * Not Tidemark's promise: the history must agree with the source, and must have tested something.
   */
  SOUND_TRIAL
}

package dev.tidemark.source.postgres.catalog;

/** Finds what a type's values are made of, through domains, arrays, composites and ranges. */
public final class TypeParts {
  /** The built-in types that print other objects' names, as a regular expression. */
  static final String NAMING = "reg[a-z]+|aclitem";

  static final String MONEY = "money";

  private TypeParts() {}

  /** SQL for the ids of a type and of all its parts. Most types have none, which is asked first. */
  public static String of(String type) {
    return """
    CASE WHEN (SELECT typtype = 'b' AND typelem = 0 FROM pg_type WHERE oid = %1$s)
    THEN ARRAY[%1$s] ELSE ARRAY(
      WITH RECURSIVE used (type) AS (
        SELECT %1$s
        UNION
        SELECT part FROM used, LATERAL (
          SELECT unnest(ARRAY[typbasetype, typelem] || ARRAY(
            SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0))
          FROM pg_type WHERE oid = type
          UNION ALL
          SELECT rngsubtype FROM pg_range WHERE type IN (rngtypid, rngmultitypid)) parts (part)
        WHERE part <> 0)
      TABLE used) END\
    """
        .formatted(type);
  }
}

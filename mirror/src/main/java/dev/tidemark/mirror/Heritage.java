package dev.tidemark.mirror;

import java.util.List;

/**
 * What a child by {@code INHERITS} has been given in the target.
 *
 * @param ancestors it inherits from each directly, so that one which the mirror lacks breaks no
 *     line
 * @param borrowed the empty columns that it has only because an ancestor does, as that has several
 *     lanes, or a column that is excluded for the child
 */
record Heritage(List<Name> ancestors, List<String> borrowed) {}

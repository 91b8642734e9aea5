package dev.tidemark.model.table;

import java.util.List;

/**
 * How a key picks its lane in a topic whose rows were dealt out in another way than the usual one.
 * It holds for any key that has just these columns.
 *
 * @param columns in the order in which they are hashed
 * @param verbatim those in which a decimal's trailing zeros count
 * @param splitsNumbers whether one of those is a number that may have any count of them
 */
public record LaneKey(List<String> columns, List<String> verbatim, boolean splitsNumbers) {}

package dev.tidemark.model.progress;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The last table of which a lane has had all rows. A consumer that comes later cannot tell that
 * from the lane's state, and needs it to give up the kept rows of a former placement.
 *
 * @param root the relation at the top of the table's tree then, which a rename does not change;
 *     zero if it was no partition, or if that is not known
 */
public record WasLive(long relation, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long root) {}

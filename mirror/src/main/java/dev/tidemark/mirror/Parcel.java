package dev.tidemark.mirror;

import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one commit in the target.
 *
 * @param cut null unless they end at one
 */
record Parcel(List<Change> changes, @Nullable Cut cut, Bookmark bookmark) {}

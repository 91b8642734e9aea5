package dev.tidemark.mirror;

import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A few thousand changes at most, so that those of a first load are gone before a collection.
 *
 * @param cut null unless they end at one
 * @param bookmark null unless a commit is to follow them
 */
record Parcel(List<Change> changes, @Nullable Cut cut, @Nullable Bookmark bookmark) {}

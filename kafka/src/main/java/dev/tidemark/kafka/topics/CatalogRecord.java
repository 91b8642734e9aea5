package dev.tidemark.kafka.topics;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.MarkKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One record of the catalog's log.
 *
 * @param ownedTopics the ids of topics that the pipeline has taken, by name. Null after a loss,
 *     where the placements' topics may have been written to without one.
 * @param basis the offset up to which its writer had read; null if it holds whatever came before
 * @param snapshot present if the record replaces all before it
 * @param markKey stands if it is the first, or comes with a binding that does
 * @param under if present, the record counts only where this binding is in force
 * @param configs the {@code LayoutDigest}s of configs with which a node has started
 * @param comparedUnder the {@link CatalogLog#leadership} in which the log was found to lack no
 *     table
 */
record CatalogRecord(
    @Nullable Binding binding,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<TableRecord> tables,
    @JsonProperty("claims") @Nullable Map<String, String> ownedTopics,
    @Nullable Long basis,
    @Nullable Snapshot snapshot,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<GateHistory> gates,
    @Nullable MarkKey markKey,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Binding under,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> configs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String comparedUnder) {
  private static final int VERSION = StateVersion.PRESENT;

  CatalogRecord(
      @Nullable Binding binding,
      List<TableRecord> tables,
      @Nullable Map<String, String> ownedTopics,
      @Nullable Long basis,
      @Nullable Snapshot snapshot) {
    this(binding, tables, ownedTopics, basis, snapshot, List.of(), null, null, List.of(), null);
  }

  static CatalogRecord ofGates(List<GateHistory> gates) {
    return new CatalogRecord(
        null, List.of(), Map.of(), null, null, gates, null, null, List.of(), null);
  }

  static CatalogRecord ofConfig(String digest) {
    return new CatalogRecord(
        null, List.of(), Map.of(), null, null, List.of(), null, null, List.of(digest), null);
  }

  static CatalogRecord ofComparison(String leadership) {
    return new CatalogRecord(
        null, List.of(), Map.of(), null, null, List.of(), null, null, List.of(), leadership);
  }

  CatalogRecord with(MarkKey key) {
    return new CatalogRecord(
        binding, tables, ownedTopics, basis, snapshot, gates, key, under, configs, comparedUnder);
  }

  /** With a change of the binding, on which all of it depends. */
  CatalogRecord between(Binding last, Binding next) {
    return new CatalogRecord(
        next, tables, ownedTopics, basis, snapshot, gates, markKey, last, configs, comparedUnder);
  }

  /**
   * What only a snapshot has.
   *
   * @param archived a {@link NameFilter} of the tombstones that it or an earlier one has left out
   * @param formerNames as {@code Catalog#formerNames}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(
      byte[] archived,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<List<TableName>> formerNames,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<KeyedTopic> keyedTopics) {}

  static CatalogRecord decode(Slice bytes) {
    return Envelope.openCompressedJson(
        "the catalog", VERSION, StateVersion.require(bytes), CatalogRecord.class);
  }

  Slice encode() {
    return Slice.of(Envelope.sealCompressedJson(VERSION, this));
  }
}

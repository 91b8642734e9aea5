package dev.tidemark.source.postgres;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Fingerprint;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.source.postgres.catalog.ColumnLookup;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.catalog.Fingerprints;
import dev.tidemark.source.postgres.catalog.IllegibleNames;
import dev.tidemark.source.postgres.catalog.TableList;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.source.postgres.read.Copier;
import dev.tidemark.source.postgres.read.Renewals;
import dev.tidemark.source.postgres.read.Snapshots;
import dev.tidemark.source.postgres.read.WholeTables;
import dev.tidemark.source.postgres.setup.Installation;
import dev.tidemark.source.postgres.setup.Publication;
import dev.tidemark.source.postgres.setup.ReplicationSlot;
import dev.tidemark.source.postgres.setup.RoleLimit;
import dev.tidemark.source.postgres.setup.ServerChecks;
import dev.tidemark.source.postgres.standby.StandbyReads;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One ordinary connection to the primary, and perhaps one to a standby for reads. Outside a
 * snapshot, each statement is its own transaction.
 */
final class PostgresSession implements Session {
  private final Database database;
  private final Installation installation;
  private final Names names;
  private final SourceOptions options;
  private final String identity;
  private final Watchdog watchdog;
  private final StandbyReads standbyReads;
  private final Renewals renewals;
  private final Protection protection;

  private final MarkWriter markWriter;
  private final Set<Long> unlockable = new HashSet<>();
  private @Nullable Copier copier;

  PostgresSession(
      Database database,
      Watchdog watchdog,
      StandbyReads standbyReads,
      Renewals renewals,
      FailoverMonitor failover,
      Installation installation,
      SourceOptions options) {
    this.watchdog = watchdog;
    this.renewals = renewals;
    this.standbyReads = standbyReads;
    this.database = database;
    this.installation = installation;
    this.options = options;
    names = installation.names();
    protection =
        new PostgresProtection(
            database,
            names,
            watchdog,
            standbyReads,
            failover,
            new RoleLimit(database, names, options, installation.role()));

    markWriter = new MarkWriter(database, names, options.markKey());
    identity = database.identity();
    installation.refuseImpostor(database);
  }

  @Override
  public String identity() {
    return identity;
  }

  @Override
  public long boot() {
    return database.startMicros();
  }

  /** The slot is left to the tail, because making one waits for open transactions. */
  @Override
  public void setUp() {
    installation.protectWrites(database);
    new ServerChecks(database, names, options, installation.role()).enforce();
    installation.ensure(database);
  }

  @Override
  public List<Listing> list() {
    return TableList.of(database);
  }

  @Override
  public List<Description> capture(List<TableName> tables) {
    return capture(tables, _ -> {});
  }

  @Override
  public List<Description> capture(List<TableName> tables, Consumer<Duration> rest) {
    return new Publication(database, installation, options).capture(tables, rest);
  }

  @Override
  public boolean tellsPages(long relation) {
    return database.test(names.sql("SELECT @name@.tells_pages(?::oid)"), relation);
  }

  @Override
  public List<TableColumns> columns(List<Long> relations) {
    return new ColumnLookup(database, names).of(relations);
  }

  @Override
  public void editGates(List<Occasion.Edit> edits) {
    var _ =
        database.find(
            names.sql("SELECT @name@.edit_gates(?::jsonb)"),
            Definition.JSON.writeValueAsString(edits));
  }

  @Override
  public List<Shape> shapes(List<Long> relations) {
    Function<TableColumns, Set<String>> denied = options.gates().denied();
    return definitions(relations).stream()
        .flatMap(table -> table.prospect(denied.apply(table.columns()), options).stream())
        .toList();
  }

  private List<Definition> definitions(List<Long> relations) {

    String sql =
        """
        SELECT definition FROM unnest(?::bigint[]) id, @name@.describe(id::oid) definition
        WHERE definition IS NOT NULL
        """;
    return IllegibleNames.among(
        relations,
        some ->
            database.query(
                names.sql(sql), row -> Definition.parse(row.getString(1)), (Object) some));
  }

  @Override
  public boolean release(List<TableName> tables) {
    return new Publication(database, installation, options).release(tables);
  }

  @Override
  public List<Fingerprint> fingerprints(List<Long> relations) {

    if (relations.isEmpty()) {
      return List.of();
    }

    return new Fingerprints(database, names, options).take(relations);
  }

  @Override
  public Token token() {
    database.requireIdle();
    return Snapshots.parseToken(database.text("SELECT pg_current_snapshot()::text"));
  }

  @Override
  public long mark(List<byte[]> marks) {
    return markWriter.write(marks);
  }

  @Override
  public void request(List<byte[]> marks) {
    markWriter.request(marks);
  }

  @Override
  public long noteCatalogReach(long reach) {
    return database.number(names.sql("SELECT @name@.catalog_reach(?)"), reach);
  }

  @Override
  public boolean hasLog() {
    return new ReplicationSlot(database, names).position().isPresent();
  }

  @Override
  public Relayed relayed() {
    // A database that replaces the source may not have been set up yet.
    boolean isKept =
        database.number(
                """
                SELECT count(*) FROM pg_proc
                WHERE pronamespace = to_regnamespace(?) AND proname = 'relayed_here' AND has_function_privilege(oid, 'EXECUTE')
                """,
                names.sql("@name@"))
            > 0;
    long pos = isKept ? database.number(names.sql("SELECT @name@.relayed_here()")) : 0;
    return pos == 0 ? Relayed.NOTHING : new Relayed(Catalog.epochOf(noteCatalogReach(0)), pos);
  }

  @Override
  public long wallMillis() {
    return database.number("SELECT (extract(epoch FROM clock_timestamp()) * 1e3)::bigint");
  }

  @Override
  public long noteSeqBase(long base) {
    return database.number(names.sql("SELECT @name@.seq_base(?)"), base);
  }

  @Override
  public Snapshot snapshot(Shape shape) {

    return standbyReads.snapshot(shape).orElseGet(() -> snapshots().begin(shape, ""));
  }

  @Override
  public String readsFrom() {
    return standbyReads.server();
  }

  @Override
  public void readWhole(List<Shape> shapes, Consumer<Slice> images, Consumer<Token> ends) {

    if (!standbyReads.readWhole(shapes, images, ends)) {
      new WholeTables(database, copier(), names, options).read(shapes, images, ends);
    }
  }

  @Override
  public Optional<Snapshot> join(Shape shape, String shared) {

    standbyReads.passOver();

    try {
      return Optional.of(snapshots().begin(shape, Snapshots.adopting(shared)));
    } catch (SourceException e) {
      // The ways in which the supported versions say that its transaction has ended.
      if (Set.of("22023", "42704", "55000").contains(ServerErrors.state(e))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public Protection protection() {
    return protection;
  }

  @Override
  public void close() {
    renewals.sessionEnds();
    database.close();
    standbyReads.close();
  }

  private Snapshots snapshots() {
    watchdog.ensure();
    return new Snapshots(database, copier(), names, options, unlockable, renewals);
  }

  private Copier copier() {
    if (copier == null) {
      copier = new Copier(database, watchdog, options);
    }
    return copier;
  }
}

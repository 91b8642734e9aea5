package dev.tidemark;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.tidemark.failure.Polling;
import dev.tidemark.recovery.Bases;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The boundaries between packages. */
class ArchitectureTest {
  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("dev.tidemark");

  private static final String[] VALUES =
      own(
          "failure",
          "bytes",
          "model.table",
          "model.row",
          "model.chunk",
          "model.mark",
          "follow.journal",
          "model.progress");
  private static final String[] ROLES =
      own(
          "merge.merger",
          "merge.window",
          "merge.shard",
          "merge.delivery",
          "follow.relay",
          "copy.planner",
          "cluster.coordinator",
          "cluster");

  @Test
  void onlyTheAdapterAndTheToolsKnowKafka() {
    onlyUsedBy(
        own("kafka", "checker", "audit", "bench", "demo", "local", "client", "mirror"),
        "org.apache.kafka..",
        "kafka..");
  }

  @Test
  void theAdaptersPartsAreItsOwn() {
    noClasses()
        .that()
        .resideOutsideOfPackages(own("kafka"))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.tidemark.kafka.*..")
                .and(not(resideInAnyPackage(own("kafka.common", "kafka.upgrade")))))
        .check(CODE);
  }

  /** The embedded broker is no client: its plug-ins implement the server's own interfaces. */
  @Test
  void onlyOnePackageUsesWhatKafkasClientDoesNotPublish() {
    String[] published =
        Stream.of(
                "clients.admin",
                "clients.consumer",
                "clients.producer",
                "common",
                "common.acl",
                "common.config",
                "common.errors",
                "common.header",
                "common.resource",
                "common.serialization")
            .map(name -> "org.apache.kafka." + name)
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAnyPackage(own("kafka"))
        .and()
        .resideOutsideOfPackages(own("kafka.protocol"))
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.apache.kafka..").and(not(resideInAnyPackage(published))))
        .check(CODE);
  }

  @Test
  void onlyItsCommandUsesTheUpgrade() {
    String[] upgrade = own("upgrade", "kafka.upgrade");
    noClasses()
        .that()
        .resideOutsideOfPackages(upgrade)
        .and()
        .doNotHaveSimpleName("UpgradeCommand")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(upgrade)
        .check(CODE);
  }

  @Test
  void packagesFormLayers() {
    slices().matching("dev.tidemark.(**)").should().beFreeOfCycles().check(CODE);
  }

  /** These would form no cycle, but would tie the simpler side to the one that changes more. */
  @Test
  void commandsValuesAndReadersDoNotReachUpwards() {
    onlyUsedBy(own("node", "status", "cli", "local"), own("node"));
    usesOnly(own("model"), own("model", "bytes", "failure"));
    noClasses()
        .that()
        .resideInAnyPackage(own("copy.reader"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(own("copy.planner"))
        .check(CODE);
  }

  @Test
  void onlyThePostgresSourceAndTheToolsKnowJdbc() {
    onlyUsedBy(
        own("source.postgres", "load", "checker", "mirror"), "java.sql..", "org.postgresql..");
  }

  @Test
  void onlyTheCommandLineKnowsItsParser() {
    onlyUsedBy(own("cli"), "picocli..");
  }

  @Test
  void theServiceSeesOnlyTheStoresClientAndProtocol() {
    onlyUsedBy(own("store"), "org.rocksdb..");
    noClasses()
        .that()
        .resideOutsideOfPackages(own("store", "cli", "demo", "bench"))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(own("store"))
                .and(not(resideInAnyPackage(own("store.client", "store.protocol")))))
        .check(CODE);
    onlyUsedBy(own("store", "source.store", "load", "audit", "cli", "demo", "bench"), own("store"));
  }

  @Test
  void theStoreSharesOnlyPlainValuesWithTheService() {
    usesOnly(own("store"), own("store", "failure", "bytes", "model.row", "model.table"));
  }

  @Test
  void theCheckerSharesNoCodeWithTheService() {
    usesOnly(own("checker"), own("checker"));
  }

  @Test
  void theMirrorKnowsThePipelineOnlyThroughTheClient() {
    usesOnly(own("mirror", "client"), own("mirror", "client"));
  }

  @Test
  void theAuditSharesNoCodeWithTheMerge() {
    noClasses()
        .that()
        .resideInAnyPackage(own("audit"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            own(
                "merge.merger",
                "merge.window",
                "merge.shard",
                "follow.relay",
                "copy.reader",
                "copy.planner",
                "model.chunk",
                "follow.journal"))
        .check(CODE);
  }

  @Test
  void rolesAndValuesTalkOnlyToPorts() {
    noClasses()
        .that(
            resideInAnyPackage(ROLES)
                .or(resideInAnyPackage(VALUES))
                .or(resideInAnyPackage(own("copy.reader"))))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(own("kafka", "source.postgres", "source.store", "node", "cli", "local"))
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("java.net..")
        .check(CODE);
  }

  @Test
  void rolesReadNoClockAndStartNoThread() {
    noClasses()
        .that()
        .resideInAnyPackage(ROLES)
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(java.time.Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Polling.class, java.util.concurrent.Executors.class)
        .check(CODE);
  }

  /** Its output must follow from the journal, so only those who write marks may know the date. */
  @Test
  void theMergeHasNoWallClock() {
    noClasses()
        .that()
        .resideInAnyPackage(own("merge"))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Instant.class, InstantSource.class, Clock.class, Bases.class)
        .orShould()
        .accessTargetWhere(target(nameMatching("currentTimeMillis|nanoTime")))
        .check(CODE);
    noClasses()
        .that()
        .resideInAnyPackage(own("merge.merger", "merge.window"))
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(LongSupplier.class)
        .check(CODE);
  }

  @Test
  void theMergeSeesNoLocalSetting() {
    noClasses()
        .that()
        .resideInAnyPackage(own("merge.merger", "merge.window", "merge.shard", "output"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(own("config"))
        .check(CODE);
  }

  private static void onlyUsedBy(String[] users, String... packages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(users)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages)
        .check(CODE);
  }

  private static void usesOnly(String[] users, String[] allowed) {
    noClasses()
        .that()
        .resideInAnyPackage(users)
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.tidemark..").and(not(resideInAnyPackage(allowed))))
        .check(CODE);
  }

  private static String[] own(String... packages) {
    return Stream.of(packages).map(name -> "dev.tidemark." + name + "..").toArray(String[]::new);
  }
}

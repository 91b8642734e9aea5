package dev.tidemark.faults;

import dev.tidemark.testing.RigBuilder;
import dev.tidemark.testing.TestSource;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node at a time fails under load, in each role, during the copy and after it. */
class NodeFaultsIT {
  @ParameterizedTest
  @EnumSource
  void survivesEachKindOfFault(TestSource.Kind kind) {
    eachKindOfFault(kind, _ -> {});
  }

  @Test
  void thePipelineSurvivesEachKindOfFaultWithTheBrakeOff() {
    eachKindOfFault(TestSource.Kind.POSTGRES, plan -> plan.set("source.max_slowdown_percent", 0));
  }

  private static void eachKindOfFault(TestSource.Kind kind, Consumer<RigBuilder> changes) {
    try (Drill drill = new Drill(kind, changes)) {
      drill.start();
      drill.strike(Fault.KILL, Role.READER);
      drill.strike(Fault.FREEZE, Role.READER);
      drill.strike(Fault.EMPTY_DISK, Role.MERGER);
      drill.strike(Fault.FREEZE, Role.MERGER);
      drill.strike(Fault.SOURCE_CUT, Role.RELAY);
      drill.strike(Fault.KAFKA_REPLIES_CUT, Role.COORDINATOR);
      drill.finishCopy();
      drill.strike(Fault.OLD_DISK, Role.RELAY);
      drill.strike(Fault.FREEZE, Role.RELAY);
      drill.strike(Fault.KAFKA_REQUESTS_CUT, Role.MERGER);
      drill.strike(Fault.SOURCE_REPLIES_CUT, Role.COORDINATOR);
      drill.assertNothingWasReadAgain();
    }
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesEveryFaultOnTheStore(Role role) {
    everyFault(TestSource.Kind.STORE, role);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesEveryFaultOnPostgres(Role role) {
    everyFault(TestSource.Kind.POSTGRES, role);
  }

  private static void everyFault(TestSource.Kind kind, Role role) {
    try (Drill drill = new Drill(kind, _ -> {})) {
      drill.start();
      for (Fault fault : Fault.values()) {
        drill.strike(fault, role);
      }
      drill.finishCopy();
      if (role != Role.READER) {
        for (Fault fault : Fault.values()) {
          drill.strike(fault, role);
        }
        drill.assertNothingWasReadAgain();
      }
    }
  }
}

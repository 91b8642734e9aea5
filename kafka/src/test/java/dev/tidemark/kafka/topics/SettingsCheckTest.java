package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SettingsCheckTest {
  @Test
  void aHiddenMinimumOfReplicasIsNoFlaw() {
    assertThat(SettingsCheck.durabilityFlaws(_ -> "", 3)).isEmpty();
  }

  @Test
  void aMinimumOfOneIs() {
    assertThat(
            SettingsCheck.durabilityFlaws(name -> name.equals("min.insync.replicas") ? "1" : "", 3))
        .extracting(SettingsCheck.Flaw::setting)
        .containsExactly("min.insync.replicas=2");
  }
}

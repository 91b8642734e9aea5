# Under a host's policy, a start waited for a frozen controller

**Found by** a developer (a model), as what an earlier fix had left.

**Seen** on three brokers whose policy forbids one setting. With the controller's thread held, a second process could not open the pipeline.

**Cause.** Only a topic with exactly the wanted settings was spared their trial, which the controller answers.

**Fix.** If one trial gets no answer in 3 s, a topic that Tidemark has set up, and that has no unsafe setting, keeps what it has. A later start tries again.

**Turned down.** Never trying for such a topic. It would not get a setting that a new release adds.

**Cost.** Those 3 s, and otherwise one more request for each kind of topic.

**Test.** `StartWithoutControllerIT.aNodeDoesNotWaitForTheControllerIfAPolicyForbidsOneOfItsTopicsSettings`.

# Two tries at a jump shared a seq

**Found by** the simulator, in one seed of 100,000.

**Seen.** A merger committed a restore's jump, jumped for a second restore a moment later, and died before that commit. Its successor jumped for a loss, to the same `seq` at another position.

**Cause.** While the clock is within about a second of the stored `seq`, a jump added a fixed step, whatever the time.

**Fix.** It adds the time there too, modulo two seconds.

**Cost.** Such a jump is up to 2,000 longer.

**Test.** `LaneEmitterTest`.

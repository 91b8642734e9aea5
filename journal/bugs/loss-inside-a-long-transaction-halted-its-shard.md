# A loss that was found inside a long transaction halted its shard

**Found by** the simulator, whose oracle then excused it.

**Seen.** A takeover found a hole in one table's topic or in `early`, and committed inside a transaction. The next owner halted the whole shard.

**Cause.** A loss is not in the journal, so no replay led to that commit, and no state can be saved inside a transaction.

**Fix.** Until the next saved state, each commit's place lists the losses, with the journal's offset at which the lanes were told. A replay tells them at the same offset. The oracle's excuse is gone.

**Cost.** Those places are longer by the names of the damaged tables.

**Test.** `HolesTest.aHoleInEarlyStopsNoShardThatIsTakenOverInsideALongTransaction`, unmarked and unchanged, and `theNextOwnersReportAHoleThatWasFoundInsideALongTransaction`.

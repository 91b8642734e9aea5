# A new enum value could have its tables copied again

**Found by** an outside tester of PostgreSQL.

**Seen.** At about the 24th `ADD VALUE … BEFORE` the same label: a truncate, a gap and a copy.

**Cause.** PostgreSQL then renumbers the labels. Fingerprints hashed each label's `xmin`, and took that for a rename.

**Fix.** A fingerprint lists each label's text, version and place. A new version is harmless if the text is the same and the place is not. Hashing the text alone would have missed a hidden rename that was undone.

**Cost.** 24 bytes for each label, in place of 8, in a new field of fingerprints. Those of 0.4.0 are still continued, so the upgrade copies nothing.

**Test.** `NeedlessCopiesIT`: `labelsThatAreRenumberedToMakeRoomStayTheSame`, `aFingerprintContinuesOneThatHadItsLabelsAmongTheFacts`.

# One pipeline's undo took the full identity from another's tables

**Found by** an independent tester (a model), as a lead.

**Seen.** After the first pipeline's undo, a table that the second captured had the default identity.

**Cause.** The undo has a line for each table that lacked the identity when the script was printed.

**Fix.** Each such line looks first whether a publication of Tidemark's still has the table. The heading says to leave out the lines for the server and for a shared role.

**Tried.** The table's name as a literal. A line break in it ended the comment, and the test of hostile names failed.

**Test.** `SetUpIT.theUndoLeavesTheFullIdentityToAnotherPipeline`.

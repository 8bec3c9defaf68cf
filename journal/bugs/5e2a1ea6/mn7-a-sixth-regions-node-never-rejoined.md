# MN7. In six regions, a node that had lost its disk never joined again

Status: fixed. Found by an independent test of the manual.

**How it showed.** A region's only node came back empty. It was refused for good, and told that it was in another region.

**Cause.** The admission removed the old member first. Five other regions were left, so this one counted as new, and not accepted.

**Fix.** `needsAcceptance` is asked before that, and counts the replaced member's region if it is the applicant's own.

**Test.** `TestTheSuccessorOfASixthRegionsOnlyNodeNeedsNoAcceptance`, which fails without the fix.

**Cost.** None.

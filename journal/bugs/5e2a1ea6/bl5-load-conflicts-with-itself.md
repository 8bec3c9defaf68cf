# BL5. A load into a published table conflicted with its own transaction

Status: fixed. Found by an independent test of bulk work.

**How it showed.** With no other session, TRUNCATE, one INSERT and a large COPY gave `40001` at every try.

**Cause.** A load takes no rows along that a feed would then send twice. The choice of a load counted only committed rows, and its end blamed others for those that it found.

**Fix.** The choice counts the transaction's own rows, and such a COPY goes row by row. A load that reaches a published partition with rows fails with `54000`, which nobody retries.

**Test.** All three cases of `TestACopyIntoAPublishedTableNeverConflictsWithItself` failed without the fix.

**Cost.** None. Such a COPY is limited to one commit, so send it before the transaction's other rows.

# DA8. A subscription to a standby kept rows that its source had lost

Status: fixed. Found by an independent test of the losses that were filed as limits. Release 0.1.0 has it.

**How it showed.** A table was copied from a standby of PostgreSQL 18, which was then put back with its primary. The subscription caught up, with 100 rows that the source lacked.

**Cause.** A subscription knows such a loss by a marker that it writes to the source's log. On a standby it wrote none, and went on.

**Fix.** A standby is refused with `55000`: by `CREATE SUBSCRIPTION` and a refresh, and by the worker wherever it needs a marker. We added no option to accept the risk, as the manual had always said to subscribe to a primary.

**Cost.** A subscription that already reads from a standby goes on only until it needs a marker.

**Test.** `TestASubscriptionCopiesNothingFromAStandby` in `sql/subscription`.

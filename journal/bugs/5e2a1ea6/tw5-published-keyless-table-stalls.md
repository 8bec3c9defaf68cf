# TW5. A busy row in a published table with no key stalls its subscription

Status: fixed. Found by an independent test of the fixes of old folders and connectors. It is a cost of [the fix of TT8](tt8-subscription-changes-the-feeds-operations.md) that had not been measured.

**To repeat it.** Subscribe to a table of 50,000 rows, with no key and `REPLICA IDENTITY FULL`. Publish it on the node too. Have the source update one row in 2,000 commits.

In two runs, 82 and 1 of the updates had been applied after 30 s. On fc9ab64e all had after 0.4 s. A run with no publication passed.

**Cause** (read). Each change of a fed table's row is a round of its own, and `changeByValue` scans the whole table for each round.

**Fix.** The statement also compares up to eight integer, text or uuid columns with the old rows' values. An index can serve that, and otherwise the ranges filter by it.
With no index each change of the busy row still scans the table, as it does in PostgreSQL 15.

**Test.** `TestATableWithNoKeyTakesSwapsAndABusyRow` has these steps. We saw them fail without the fix only in the finder's script.

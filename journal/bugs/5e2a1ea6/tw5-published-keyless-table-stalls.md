# TW5. A busy row in a published table with no key stalls its subscription

Status: open. Found by an independent test of the fixes of old folders and connectors. It is a cost of [the fix of TT8](tt8-subscription-changes-the-feeds-operations.md) that had not been measured.

**To repeat it.** Subscribe to a table of 50,000 rows, with no key and `REPLICA IDENTITY FULL`. Publish it on the node too. Have the source update one row in 2,000 commits.

In two runs, 82 and 1 of the updates had been applied after 30 s. On fc9ab64e all had after 0.4 s. A run with no publication passed.

**Cause** (read). Each change of a fed table's row is a round of its own, and `changeByValue` scans the whole table for each round.

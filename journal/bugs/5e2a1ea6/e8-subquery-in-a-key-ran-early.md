# E8, E9, E10, E11. A subquery in a LIKE or a keyset ran out of turn

Status: fixed. Found by an independent test of queries.

**How it showed.** A scan narrowed its keys by a LIKE pattern, or by the second column of a comparison of rows, and that
value was a subquery. The query ended the node's process with a stack overflow (E11), hung (E8) or panicked (E10). If the
subquery read a WITH query, it missed rows, and a DELETE committed the wrong ones (E9).

**Cause.** `Scan.Parts` left out `KeyRange.Like` and `KeyTerm.Tie`. So `hasFixedKeys` said that the spans could be worked
out at any time, and `vouchForPlan` ran the subquery from inside another read, or from inside its own.

**Fix.** `Scan.KeyExprs` lists all that `spans` evaluates, and stands beside it. `Parts` adds the values of a search, and
of a union's arms.

**The same mistake.** `TestEveryNodeListsAllItsExpressions` walks each plan of all the SQL scripts by reflection. It found
three more nodes that left expressions out: the step and final functions of a user's aggregate, the tests of a RANGE frame,
and the ways of a hashed subquery. They are listed now. No wrong answer is known to have come of those. The expressions
of a table that is written, such as its checks, are not parts of the node that writes, and the test leaves them out.

**Test.** That one, and `subqueries_in_keys.sql`, which also has a subquery in a partition's key. Without the fix both fail.
The lead of tiny tables across regions was not run. It enters the same function, after a wait and not after many rows.

**Cost.** Such a scan vouches for its whole index, and not only for its spans. A plan that has other keys is as it was.

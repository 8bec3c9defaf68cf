# X2. Any role could turn back the checks of SECURITY DEFINER routines and policies

Status: fixed.

**How it showed.** With `regionfast.as_of`, a deleted token opened a definer function again, and a removed member read
its former tenant's rows.

**Cause.** The setting moved every read of the transaction, also those that decide what the role may see.

**Fix.** `permitPast` refuses, to all but superusers, the past of a table that a policy reads by a subquery or a
routine. It also refuses that of a table which the role cannot read in full itself, if a definer routine reads it, or a
view that combines it with other rows or calls a routine. Reading those tables at the present and the rest in the past
would have mixed two snapshots.

**Test.** `TestARoleCannotTurnBackWhatDecidesItsRights` in `sql/sqltest`.

**Cost.** Such reads of the past, harmless ones too, now fail with `42501` for an ordinary role.

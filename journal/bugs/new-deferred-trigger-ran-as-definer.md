# A caller's deferred trigger ran with the rights of a SECURITY DEFINER routine

Status: fixed.

**How it showed.** It was found beside S4. If such a routine changed the schema, the triggers that its caller had
deferred fired then, as the routine's owner.

**Cause.** They came due inside the routine, with whatever role was in force.

**Fix.** They run as the client's role, as they would have at the commit.

**Test.** The end of `sqltest/testdata/deferred_past_changes.sql`.

**Cost.** None.

# G9. The log of slow statements had a password that a routine set

Status: fixed. Found by an independent test of the access rules.

**How it showed.** The node's log had the whole of `CALL set_password('teller', '...')`.

**Cause.** Only the syntax of the client's statement decided what was hidden.

**Fix.** Once a routine comes to a statement that sets a password, the whole batch's text is left out.

**Test.** `TestTheSlowLogHasNoPasswordThatARoutineSets` failed without the fix.

**Cost.** None.

**The same mistake elsewhere.** `pg_stat_activity` was not changed, so it still shows such a call to its own role and to
superusers. A call that fails before it comes to the password is logged.

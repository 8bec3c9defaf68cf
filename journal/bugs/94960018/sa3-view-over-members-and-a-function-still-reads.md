# SA3: a view with one scan never had a look-up

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** A view found its reader in a table of members, and took the rows from a function. A deleted member still read through it.

**Cause.** The planner listed the kinds of view that can guard rows, and took one scan to be harmless. Testing the fix showed a second cause: a routine that was copied for its arguments' types or collation was not known as a policy's or a view's call.

**Fix.** Every table of a view counts, unless the view only filters it or adds it up. Calls are known by their routines' IDs. [The decision](../../look-ups-at-the-default-level.md) has the rule.

**Cost.** A plain join now counts too, so a report that reads busy tables through another role's view should name its level.

**Tests.** `TestADeletedMemberReadsThroughNoView`.

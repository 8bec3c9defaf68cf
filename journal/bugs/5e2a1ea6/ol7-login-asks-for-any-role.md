# OL7. A login could ask for any role

Status: fixed. It was found by trying [a lead](../../leads-of-operations.md) of an independent test.

**How it showed, and why.** `-c role=admin` was not checked at login. The session had no privileges.

**Fix.** It is refused with `42501`, as in PostgreSQL.

**Test.** `TestALoginCannotAskForARoleOfWhichItIsNoMember`.

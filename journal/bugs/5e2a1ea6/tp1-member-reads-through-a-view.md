# TP1. A deleted member still passes a policy that reads a view

Status: fixed. An independent test of the fixes of locks, sequences and queries found it. 5e2a1ea6 has it too, but the commit before 276fe17e does not.

**Promise.** Under READ COMMITTED, a policy looks its rows up as they are at each statement, or the statement gets `40001`.

**Steps.** A policy calls a routine, which reads a view, which calls a function that reads `members`. A role begins a READ COMMITTED transaction and reads the
guarded table. Delete its row in `members`. Its next statement still shows the rows. So it does under `listed('members', id)`, whose routine reads the table that it is given.
PostgreSQL shows none. If the routine names `members` itself, the statement gets `40001`.

**Cause** (read). Since [the fix of TM2](tm2-read-committed-report-fails.md), `noteLookups` counts a plan only if a routine's text names one of its tables.
`WithCallees` follows no view, and the policy's own text is left out.

**Fix.** Once a policy's routines have dynamic SQL, or have read a view that calls others, every later plan of the statement
counts as a look-up.

**Test.** `TestADeletedMemberSeesNoMoreRows` fails without the fix.

**Cost.** Under such a policy, a routine in the select list can again fail a READ COMMITTED report.

**Later.** [One rule](../../look-ups-under-read-committed.md) has replaced the search of routines' texts, and the comparisons of definitions.

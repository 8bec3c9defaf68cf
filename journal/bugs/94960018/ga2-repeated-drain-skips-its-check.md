# GA2. A repeated drain skipped its check

**Status:** fixed. Release 0.1.0 has it.

**Who found it.** An independent test of the operator's tools.

**How it showed.** One node of three was drained and left running, and another died. A second `node drain` said that the first could be stopped, and after its stop nothing committed.

**Cause.** The check was left out for a node that was draining already. But such a node still votes.

**Fix.** Only `--force` leaves the check out.

**Test.** `TestARepeatedDrainChecksAgainThatTheNodeCanBeSpared` fails without the fix.

**Cost.** A repeated drain takes one more transaction.

# An entry could have an earlier clock_timestamp() than earlier entries of its account

Status: fixed.

**How it showed.** Eight clients of one node posted +1 or -1, each with `clock_timestamp()` and the running balance. In
order of time the entries did not follow from each other, so the latest entry did not always have the latest balance.

**Cause.** As for [ids](new-ids-fall-when-a-balance-comes-back.md): a run that had read the clock outlasted others that
changed the balance and put it back.

**Fix.** A speculative run that reads the clock relies on the versions of the rows that it has seen, too. Between nodes
the order is only as good as their clocks.

**Test.** `TestTimesRiseWithARunningBalanceThatComesBack` in `server/node`.

**Cost.** Such a run takes a second round if another's commit of one of its rows was still under way when it read the
clock. That was not measured.

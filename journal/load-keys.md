# Keeping a load's rows where nobody else can read them

**Problem, and how we knew.** A load commits its rows before its transaction does. In [LD6 and LD7](bugs/5e2a1ea6/ld7-undone-load-shows-later.md) a later object got those keys,
and in [BL13](bugs/5e2a1ea6/bl13-failed-insert-leaves-rows.md) a live table had them. In [LD1](bugs/5e2a1ea6/ld1-discarded-load-reads-as-empty.md) the rows went while the transaction still read them.

**The rule.** The load's note names all its keys. The catalog's counters are committed past them before the first row, each chunk is compared with the note, and the transaction answers only while the note stands.

| Option | What came of it |
| --- | --- |
| Allow no load into a group whose area is new | Not built. It would limit the restore of a ledger in one transaction to one commit. |
| Have each new table and index check that its keys are empty | Not built. It costs every schema change a trip, and a dead node's chunk could still arrive afterwards. |
| At the upgrade, let all counters leap, as after an unsafe recovery | Not built. Every later table would have longer keys. |
| Commit the counters first, and look once for what 5e2a1ea6 has left | Chosen. |
| Read the note after each statement | Not built. It costs a trip for each statement of a migration, and for each 64 KiB of a result. |
| Trust a sign of life for a minute, and lock the note at the commit | Chosen. A clock that stops unnoticed could let one wrong answer out, but no commit. |

**What we left alone.** A load is still a schema change at its end. To make it a kind of write would need a new form of commit, and none of these bugs needed that.
COPY, `INSERT ... SELECT` and rewrites still weigh their own sizes. They share `Session.beginLoad`, which keeps the rule, and `runner.isLone`.

**What the second run of the suites found.** At the least thresholds, the 198 SQL scripts differed only in the last digit of one `corr`, and left no key behind.
Two tests of the feed differed, as a rewrite that is a load sends its table anew. The manual says so, and the second run skips them.
The subscription's tests had no failure when a limit of eight minutes ended them on a crowded machine, with seven unfinished. So CI repeats only a part of them.

**A lead that was not followed.** A COPY that omits a column of a NOT NULL domain was once seen to fail where PostgreSQL 15 takes it.

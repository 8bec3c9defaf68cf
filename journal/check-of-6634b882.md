# The check of 6634b882

Someone who wrote none of the code ran these side by side, on new seeds, at a load average of up to 97. None was repeated for this table.
No run lost a commit or gave a wrong answer.

| Check | Seed | Result |
| --- | --- | --- |
| `checks/run ledger`, all five runs | 8211760 to 8211764 | Passed. In `groups`, ten payments hung for 45 s near faults. |
| `checks/run power-loss` | 8211765 | Passed seven rounds. |
| `regionfast verify --with all` | 8211766 | **Promise 3 was broken:** [a schema change took 15.5 s](bugs/new-schema-change-slow-after-a-loss.md). |
| Reproductions of the faults of 85308f66 | | 59 of 59 passed. |
| Reproductions of earlier bugs | | 168 of 170 passed. T10 and T17 gave no verdict. |

The simulator passed 5,000 seeds from each of 620000001 and 621000001.

**T10 and T17 fail in their set-up.** Each expects to see an index or a key that is not yet valid, 0.6 or 0.7 s after its statement began.
Both give `ok` without that one line, but may then not reach their case.

- T10's table now counts as [at rest](parallel-loads.md), since its rows were written by the transaction that created it. So the index is one commit.
  With one more write first, T10 passes, set-up and all.
- T17's statement now takes 0.77 s in all, where it took 1.52. More writes first did not restore its set-up, and we do not know why.
  In eight other races between a new foreign key and an open transaction that makes an orphan, the key was rightly refused.

## The payments that hung

The record of that `groups` run was not kept. Another with its seed, at ef833857, had 18 such payments. All were at one node, which the checker
paused for 35 s. They had been sent 13 to 21 s before the pause, as a bridge partition ended. So the pause explains the 45 s. What they waited for
before it was not traced; a queue for a hot row may take 20 s.

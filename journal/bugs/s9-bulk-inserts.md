# S9, K14. A few bulk INSERTs killed a node

Status: fixed.

**How it showed.** Four INSERTs of 400,000 small rows ended in `out of memory`, on a node that was sized as the manual
says.

**Cause.** Open transactions could hold 1 GiB whatever the node had, and a commit takes up to six times what its
transaction has counted.

**Fix.** The limit is now at most a seventh of what the system allows the process, less the store's part of `--memory`.
What does not fit gets `53200`. A node with a small `--memory` on a large machine keeps its 1 GiB, so that a million
rows still commit there.
Wide rows then still killed a node of 2 GiB, with 128 MB in one INSERT, so a written byte counts three times.
Under `ulimit`, which counts addresses and not pages, the threads' stacks are left out of what is allowed.

**Test.** `TestLimitsFitWhatTheSystemAllows` in `server/node`, and `TestASmallNodeHasLessForItsTransactions` in
`kv/txn`.

**Cost.** A node with less than about 7.5 GiB refuses some large transactions that it used to try.
Open transactions together may write a third as many bytes as before.

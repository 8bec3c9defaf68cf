# Thousands of small transactions killed a node

Status: fixed.

**How it showed.** On a node with `--memory 512MiB` and 2.5 GiB, a role opened 2,800 transactions of 700 rows each, and
the node ran out of memory. So it did with 2,400 that each had four small cursors, which needs no privilege,
and with 4,000 that slept 190 calls deep.

**Cause.** A transaction, each cursor and each nested routine has an allowance that is not counted, and so has the stack.
A session could hold 1 MiB that way, where the limit on connections reckons with 256 KiB. The last line of defence stopped
only sessions of 4 MiB or more.

**Fix.** Only so many holders at once get the allowance of 256 KiB, together as much as the pool. The others get 32 KiB.
Calls beyond the eighth level are counted whole, with their stack.
When the live heap nears what the system allows, the node also stops the oldest transactions of the role that
has most (`ThinCrowds`). It leaves those that began within a second, and 16 of each role.

**Test.** `TestACrowdOfSmallTransactionsIsThinnedAndNoPayment` and `TestTheStackOfADeepRecursionIsCounted` in `sql`, and
`TestCrowdsAreThinnedOnlyWhenTheSystemHasNoMoreRoom` in `server/node`, and
`TestAllowancesDoNotAddUpWithoutEnd` in `sql/budget`. The attacks then peaked at under 1.9 GiB.

**Cost.** On a node that is that short of memory, payments that have waited for over a second can lose their
connections, with `53200`.

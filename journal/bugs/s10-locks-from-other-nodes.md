# S10, K19. Other nodes' locks killed a leaseholder

Status: fixed.

**How it showed.** Transactions on four gateways, each within its own limit, locked keys of one range until its
leaseholder ran out of memory. It had no session of its own to stop.

**Cause.** Only a gateway counted locks.

**Fix.** A node counts the locks in all the ranges that it leads, against the same limit as its own transactions. Beyond
it, a transaction that holds over 256 KiB of locks in a range gets `53200` for the next. A transaction's first 16 locks
in a range are not counted, so payments are never refused and touch no shared counter. Transactions that each stay below
256 KiB in a range are bounded only by their gateways.

**Test.** `TestALeaseholderBoundsTheLocksOfOtherNodes` in `sim`, with a planted bug. It has no limit at the gateways, so
it checks this apart from S9.

**Cost.** Protocol: one more status in a reply.

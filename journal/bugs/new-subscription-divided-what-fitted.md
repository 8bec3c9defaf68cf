# A subscription divided a transaction that fitted in one commit

Status: fixed.

**How it showed.** One transaction updated 1,000 wide rows 70 times. A reader saw some after 40 updates, and some after 41.

**Cause.** A transaction was cut at a fixed weight of its changes, whatever the node's memory and their net effect, or at the first want of memory.

**Fix.** Each part is reduced to statements as it arrives, and all commit together. A transaction is divided only if their text exceeds a
commit, or after three failures for size on a node whose memory nobody else holds. 1.5 million narrow rows now commit at once.

Loads in sorted blocks do not help with the rest. They only insert, and take any size only by giving a table new keys, so each such
transaction would copy every table that it writes. [The parts of a larger one are hidden](new-subscription-showed-parts.md).

**Test.** `TestALargeTransactionThatFitsInOneCommitIsNotSplit`. `TestASubscriptionOutlivesItsWorker` needed a larger transaction, to still kill a worker between two parts.

**Cost.** A transaction that must be divided is read from the source up to four times.

# O10. A large transaction in a backlog stopped the archive for good

Status: fixed.

**How it showed.** After 90 MB of small transactions and one of 185 MB, the archiver asked for the same segment for
ever.

**Cause.** A segment is a page and the whole transaction that ends it. That could exceed the 256 MiB that the command
would read as a node's reply.

**Fix.** The command reads replies of up to 2 GiB. The node already held the page in memory, and what a node accepts is
unchanged. To end the page earlier would not have been enough, as one transaction of many small rows can exceed 256 MiB
with its timestamps.

**Test.** `TestAReplyMayBeAPageAndTheLargestTransaction` in `network/transport`.

**Cost.** None.

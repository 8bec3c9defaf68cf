# 63 readers of wide rows killed a node

Status: fixed.

**How it showed.** 63 sessions of a role that may only read each looked up 1,500 rows of 200 KB by key. A node with
`--memory 512MiB` and 2.5 GiB ran out of memory, although each session was within its limit.

**Cause.** A shard joined all the replies of one turn into a message of up to 252 MiB, which was copied to be sent. Each
row pointed into that message, so a transaction that counted 8 MiB of rows kept all of it alive.

**Fix.** Replies are sent once they come to 8 MiB. The gateway copies a reply's rows out of a message that is mostly
other replies. The same load now peaks at 769 MiB.

**Test.** `TestRepliesToManyReadersAreNotSentAsOneMessage` in `sim`, with a planted bug, and
`TestARowDoesNotKeepTheRepliesThatCameWithIt` in `kv/route`.

**Cost.** One more copy of a row that shares a message of over 1 KiB. Not measured.

# Look-ups at the default level, and in any view

**Problem, and how we knew.** [The rule for READ COMMITTED](look-ups-under-read-committed.md) listed the cases that it checked. Independent tests found three that it missed: [a cursor](bugs/94960018/sa2-cursor-of-a-removed-member-reads.md), [a view with one scan](bugs/94960018/sa3-view-over-members-and-a-function-still-reads.md) and [a plain `BEGIN`](bugs/94960018/sa6-deleted-member-reads-after-a-plain-begin.md).

| Option | Outcome |
| --- | --- |
| Add routines, windows and WITH to the list of views that guard | Rejected unbuilt. A plain join on `name = 'reader'` guards too, and the list would be wrong again. |
| After a plain `BEGIN`, check policies only | Rejected unbuilt. Views are the usual guard where row security would stop additions from commuting. |
| After a plain `BEGIN`, check definers' routines too | Rejected unbuilt. The manual sent reports on busy tables to exactly that. |
| Check all but what can be shown to need no check | Chosen. |

**The choice.** A view's table is exempt only if it is the view's one source, and the view only filters it or adds it up. With no level named, a routine is a guard only if a policy or a view of the client's own statement calls it.

**The cost.** An interactive report that reads changing rows twice through another role's join gets `40001`, where it used to have one snapshot. It gets that back by naming REPEATABLE READ or SERIALIZABLE, as it would have to in PostgreSQL. Whole transactions, and owners who read their own views, are not affected.

That cost proved too high for [the page of a busy account](bugs/94960018/kc4-statement-page-of-a-busy-account-always-fails.md), so only the columns that a guarded statement uses now count.

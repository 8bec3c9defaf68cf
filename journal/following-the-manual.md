# Following the manual on a fresh clone

**Problem.** The manual was written by those who built the product, and only they had followed it. So a model that knew
PostgreSQL, and had seen nothing of this project, followed it at e1194d8c before it read any source.

## The walk

| Step | What happened |
| --- | --- |
| The README's demo: kill a region, revive it, quit | It worked. The longest wait was 2.5 s, and every answer was right. |
| One node, and `psql` | It worked. The errors for a taken folder, a taken port and a missing role each named the remedy. |
| The README's transfer | **It failed** with four syntax errors, since `$key` and `$amount` were placeholders. Nothing said where the tables came from. |
| The example in Go | It worked. Those in Python and JavaScript **failed** for want of a driver, which only their first comments named. |
| Six nodes in five regions with TLS, on loopback | It worked, but the guide's only way to start a node was systemd, so the reader had to write the commands. |
| The schema and the role | It worked, but the guide gave no command, and `role.sql` sets no password. |
| HAProxy, then the loss of both nodes of its region | It worked. The guide had only a link to the file. |
| A full and an incremental backup, restored into three new nodes | It worked. A restore into the old cluster was refused, and so was the new cluster's backup into the old place. |

Afterwards the SQL examples of ten pages were run against that cluster. So were the commands for the archive, one
table's restore, `pg_recvlogical`, encrypted backups and their keys, a drain and a decommission. The only errors came
from names that the examples make up, and from running the pages one after another in one database.

## What was not understood at first reading

| The text | What was missing |
| --- | --- |
| "every range has a leaseholder" (README) | Both words were defined only after the promises. |
| "while the cluster is still growing from it" (README) | That the other nodes are still copying its ranges. |
| "Never run `init --alone` at each boot." | What `--alone` does. It had not been mentioned. |
| "Give each region at least three machines." | It came after the steps, and its reason came after it. |
| "it gives less room to statements, transactions and garbage" | That these are limits, and how soon it collects. |
| "It exits instead if it can tell that a member used to run in its place." | Which danger `--join` guards against. |
| "every backup renews those" | That a bucket's lifecycle rule would otherwise delete them. |
| "which survive the loss of no disk or no region" (`status`) | It reads as if one of the two could be lost. |
| "0 degraded" (`status`) | No page said what a degraded range is. |

The rest of the manual had the same fault in three forms. A rule came without the danger that it guards against, as for
deadlocks of additions. One bullet held five to ten rules, as for reading the past or a feed's rewrites. And a page hid
a subject under another's heading: all of roles and privileges, and the catalog's lock, were under "Logging in".

## The choice

We kept every limit, and gave the dense passages a cause, an example, a list or a table. Roles have their own page. The
deployment guide has a script that rehearses it, which was run as printed but for its addresses. The glossary begins with
the manual's own words, of which it had lacked most, such as *home*, *place*, *trip* and *sick*.

The other option was to move the rare limits to the journal, which would make the manual shorter. We did not, because an
operator who meets one searches the manual. So the manual has grown by about 5%.

Five of the seven types called `Member` got names of their own. `membership.Member` and `group.Member` stay, because
their packages say what they are members of.

## Not checked

The systemd units, the container, Kubernetes, PgBouncer, S3, the console in a browser, replacing the authority, and the
procedures for damaged or old disks. The rewritten rules for rare cases were compared with the old text, and only some
of them with the source.

# Ruled out: privileges, logins and memory

| Suspicion | How it was settled | Test |
| --- | --- | --- |
| The salts of unknown roles, no connection for `admin`, and an uncounted picture of the locks | All three were real: [X8](../x8-salts-show-which-roles-exist.md) and [seven small holes](../new-small-holes-in-defences.md). Their tests, and those of O17 and of the timer on the catalog's lock, fail with the fixes taken out. | in those files |
| A renamed segment of the archive moves `restore --at` | A segment holds what its name says, and one that differs is corrupt. | `TestASegmentIsNotBelievedUnderAnotherTime` |
| A recycled segment of the log reuses its keystream | It gets a new salt when it is opened. | `TestARecycledFileGetsANewKey` |
| Intermediate authorities | Five nodes and `admin` ran on certificates of one. A certificate that a client's had signed was refused. | by hand |
| A node's certificate runs out while it runs | Open links and sessions went on committing. New clients refused the node, a restart said why, and new files were taken up without a restart. | by hand; `TestRenewedCertificateIsPickedUpAndABrokenOneIsNot` |
| Damaged handshakes | 1,200 mutated TLS hellos and SCRAM messages, on all three ports, logged nobody in and caused no panic. | by hand |
| The console in a browser | Chromium logged in by the link and drew the page. The page sets no HTML from data, and its policy allows only its own scripts. | by hand |
| A revocation during faults, in five regions | After a REVOKE with one node paused or killed, 24 of 24 reads failed, on that node too when it came back. | by hand |
| `as_of` shows a dropped column | The read fails with `72000`. | by hand |
| Malformed frames from a node | Go's fuzzer gave 870,000 inputs to 70 decoders of what peers send and disks hold, outside `sql` and `server/node`. None panicked or allocated over 8 MiB. What a node does with a well-formed but false message was not tried, nor the transport's own framing: SECURITY.md says that nodes trust each other fully. | by hand |
| Privileges on rows differ from PostgreSQL 15's | 26,000 trials of 100 statements on 16 kinds of relation, under each set of grants, gave no role a row or a write that PostgreSQL refuses. We are stricter about a table or a function that the statement names but never comes to, and leave more out of an error's detail. The rest is [mended](../new-small-privileges-unchecked.md). | `shown_to_a_role.sql` |
| Extreme arguments and deep nesting | 100,000 calls of built-in functions and 150 hostile statements caused no panic and overflowed no stack. [Four functions](../new-array-search-ignores-cancel.md) ignored a cancellation. A JSON path or a `parse_ident` of 20 MB now fails by its size. | by hand |
| Statements that double, nest or grow without bound | Some 800 by hand, from a role with few privileges, on a node under `ulimit`, watching its time and memory. They found [lists that made huge plans](../new-flat-lists-made-huge-plans.md), [two functions](../new-results-that-dwarf-their-arguments.md) and [an overflow of C's stack](../new-deep-expression-overflows-c-stack.md). Three more hold memory that is not counted, and were stopped with `53200` by the watch on the heap: a cascade down a chain of 200,000 rows, and endless warnings from `pg_advisory_unlock` or `pg_cancel_backend`. | in those files |
| A function on large arguments ignores a cancellation | 3,370 calls of 319 functions and operators, on values of some megabytes, all ended within 4 s on busy cores. | by hand |
| Data races, and leaks when clients vanish | The SQL scripts ran under the race detector, on one node and on three. Three more sessions repeated their statements meanwhile, with timeouts of 1 to 500 ms, and were cancelled, terminated or hung up. 34,000 statements left no race, panic, lock or session, and at most five more goroutines on a node. | by hand |
| The C library crashes on a strange statement | 519,000 spliced expressions were turned back into text, and 947,000 statements normalised. Go's fuzzer gave 190,000 texts to the parsers of SQL and PL/pgSQL. Nothing crashed. | by hand |
| A parameter of the startup message skips a check | `role`, `session_authorization`, `is_superuser`, `session_replication_role` and a future `regionfast.as_of` gave no right. | by hand |
| Assignments to parts of rows, arrays and `jsonb` differ from PostgreSQL's | Of about 3,600, four met another error first. Four passed through a value that a domain inside a row refuses and then mended it, which we accept. | by hand |
| A damaged backup crashes its reader | `backup verify` refused all of 2,490 manifests and files of rows that were flipped, cut or overwritten, with no panic. Damage under a matching checksum was not tried. | by hand |
| Privileges differ from PostgreSQL 15's after a history of changes | On one node, 38,000 random steps changed grants, memberships, owners, default privileges, policies, views, definers, triggers and partitions. Between them, roles ran 258,000 prepared statements on both systems. That found [three missing checks](../new-writers-read-without-select.md) and [a cascade's](../new-cascade-ignored-owners-rights.md), whose pages say what still differs. Beyond those and the documented rule for serial columns, we only passed where a view's condition calls a function that would be refused, and no row came to it. GRANT OPTION and NOINHERIT fail with `0A000`, and schemas have no privileges, so those were not compared. | `writers_rights.sql` |

# MN8, N10, TC2. The archiver stood still while the cluster committed

Status: fixed. Found by independent tests of the manual and of the operator's tools.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| MN8 | Its node died, and it dialled only that one for ever. | Each reply replaced its list of nodes, and some replies name none. | It forgets no address. A node that is cut off, and so names only itself, did the same. The first backup's tries now use the nodes that joined later too. |
| TC2 | It started while the node at `--host` was up but cut off, and never tried `--fallback`. | Its first requests went to that node alone. | They go round the nodes like all others. |
| N10 | After an upgrade the old archiver neither copied nor exited, so its hold lapsed. | A refusal for the protocol counted as passing. | It exits, so that its service starts the new binary. Released archivers cannot be changed, so the upgrade's steps now say to restart them. |

**Test.** `rotation_test.go` in `server/backup`, and `TestTheArchiverBeginsAtAFallbackIfItsNodeDoesNotAnswer` in `server/node`.
Each fails without its fix.

**Cost.** The addresses of removed nodes are tried last, for as long as the archiver runs. One that can reach a node, but
cannot begin, now warns and goes on trying, where it exited after two minutes.

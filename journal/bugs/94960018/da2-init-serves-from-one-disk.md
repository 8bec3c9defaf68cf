# DA2. `init` served from one disk

Status: fixed. Found by an independent test of the losses that were filed as limits. Release 0.1.0 has it.

**How it showed.** Nine nodes waited in five regions, with a `--join` that named two of those. `init` was sent to a node that was not in it, and returned in 0.2 s. A row committed, that region was lost, and so was the table.

**Cause.** The founder counted the regions of its seeds, and of the nodes that had called it. Waiting nodes call only their own seeds, so it saw two regions, and did not wait for the cluster to form.

**Fix.** The founder asks its seeds who has called them, and those callers the same, since each of them will join (`server/node/census.go`). If it finds other nodes in fewer than three regions, it asks again a second later, for those that have only just started.

The same test noted that among over 50 nodes, SQL was served once the cluster could lose a region, which three copies allow. It now also waits for every range to have all its copies.

**Cost.** `init` takes one more round of calls, and a second more among several nodes in one or two regions. A cluster of over 50 nodes serves somewhat later, which we have not measured.

**Tests.** `TestInitWaitsForRegionsThatOnlyOtherNodesHaveHeardOf` in `server/node`, and `TestThreeCopiesThatOutliveARegionAreNotAllCopies` in `server/admin`.

# Models

These are small, abstract programs that were written to test a design before it was built. The journal quotes their
figures. They share no code with the product, and are kept as they were run, so they use the project's first words.
Each is a Go module of its own: run it in its folder.

| Folder | What it models | Command | Quoted in |
| --- | --- | --- | --- |
| `txn` | the commit, with one rule left out | `go run . 50000 none forgetWithoutFloor` | [commit](../commit.md) |
| `old` | Raft with disks that are rolled back | `go run . 400000 1 none three barrier` | [old disks](../old-disks.md) |
| `clock` | the quorum clock, and cold starts | `go run .` | [time](../time.md) |
| `raft` | scripts on etcd's Raft library | `go run .` | [leases](../leases.md) |
| `ballot` | a candidate that counts its own votes, in every order | `go run .` | [crowded failovers](../crowded-failovers.md) |
| `witness` | when an open transaction may put off its witnesses, in every order | `go run .` | [an ORM's trips](../orm-trips.md) |
| `contention` | queues on hot rows | [see there](contention/README.md) | [group commit](../group-commit.md) |

[The review of the first design](first-review.md) has the numbered findings that the tests named `TestFinding01` and so
on refer to.

| Word in the models | Word in [the glossary](../../docs/glossary.md) |
| --- | --- |
| keeper; slot; era | time server; clock seat; clock epoch |
| mark | read high-water mark |
| in doubt; witness | in recovery; stamp page |
| floor | outcome GC threshold, or minimum electable log |
| fence | schema barrier |
| change; guess | delta; assumption |

# EA1. One broken link left a merging range frozen

**Status:** fixed. Release 0.1.0 has it.

**Who found it.** An independent test of the core under partial faults, on ten nodes.

**How it showed.** Cold ranges were merging when the link between two leaseholders failed. Each range that had just frozen served nothing, through any node, until the link was back. `status` called it healthy.

**Cause.** A frozen range goes on only once its left neighbour has had its rows. That message went to a shard's port, and those never took a detour, since Raft needs only a majority. But both leaseholders kept their majorities, so nobody was elected.

**Fix.** What one range says to another now takes a detour, as a gateway's requests do. Release 0.1.0 already passes such an envelope on, and delivers it.

**Test.** `TestAMergeTakesADetourBetweenItsLeaseholders` fails without the fix.

**Cost.** None while links work.

# Attacks on the cheaper failover

These aimed at the gossip of dead followers, the queue of elections and the probation. The tests are in
`internal/sim/cheapfailover_test.go`. In the first four attacks a follower misses a write, and comes back with its pings
answered and its replication cut off. No node may then show it as current, since `status` and `drain` count on that.

## Found and mended

- **Gossip overtook the directory.** A leader drops a name from its gossip once it has published that the follower is
  behind. A node that had the ping and lacked the batch then showed the follower as current, for as long as the batch
  was late. The gossip of dead followers brought this in. The publisher now keeps the name until it has sent those
  entries, and each reader until it has them. A reader also keeps the names of a publisher's last run, for that run's
  entries. It costs a comparison for each ping, and changes no message.
- **A split forgot who was behind.** The right half's leader found no entry for its keys, and so thought well of every
  follower at first. This was older than the gossip. It now starts from the left half's entry. A new leader also reads
  its own node's names, which are not among the peers' gossip.

## Fixed later

- **[A leader that restarts forgot who was behind](../new-restarted-leader-forgets-who-is-behind.md).**

## Ruled out

- **A handover forgets who was behind.** The old leader publishes a whole entry as it ends, and the story passes.
- **A merge leaves a name in the gossip for good.** By reading only: a leader ends in one place, which publishes a
  whole entry and gives up its names. The left half publishes a whole entry too, as its descriptor has changed.
- **Campaigns that are cut off hold the queue's places for good.** A place expires after 4 s, and a campaign that goes on
  does not join again. With one place a shard, 41 ranges recovered from the loss of a leader that one node had already
  been campaigning against. Such campaigns can still delay that node's other elections; that was not timed.
- **A loss of time leaves every node on probation.** Support does not lapse without time, and a probation ends within
  20 s. After four losses of three regions in a row, the leases went home.
- **A lease does not rest when a survivor has forgotten its lost home.** That test had been reported to fail. With
  2da4cd65, which stops a probation from putting off a relief, it passes 300 seeds.

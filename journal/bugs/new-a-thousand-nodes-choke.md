# A thousand nodes choke while ranges are made

Status: open.

**How it showed.** [1,000 nodes](../full-size.md#the-fifth-cluster), ten on each machine of four cores, formed a cluster. While 3,000 ranges
were made, control messages rose from 160,000 to 1.5 million a second, and stayed there. No transfer was committed.

**Cause.** The messages were not counted by their source. In a profile, receiving pings and bulletins took 17% of the CPU, and each
node's survey of all others 15%. We suspect that new ranges give each node many more active peers, each of which it pings five times a second.

**Test.** There is none, as one machine lacks the memory for so many nodes.

# A thousand nodes, again

**Status:** a record of measurements, after the changes in [What still grows with the number of nodes](many-nodes.md).

## 200 nodes on one machine

b611df48 ran 200 nodes with TLS and delays between regions on 24 cores, of which the delays took five. They formed in 63 s, and choked while 4,000 ranges were made. Each node got
0.085 of a core. After two minutes one of them saw 37 others as live, though it had only four active peers. It sent 540 live messages a second, and a fifth of the nodes'
CPU went to the directory and to compressing its frames.

Reading the code showed why that does not end. When a relay of the directory is late, each node of its region questions every publisher, whose direct answer overtakes the relay's queue and so
shows a gap. Every publisher then sends each batch to every node for ten seconds. Questions and direct copies are now bounded, and a relay sends at most 1,000 messages a second.

## The first cluster

**Question.** A tenth of a core is too little to tell a choke from starvation. With ten nodes on each of 100 machines of four cores, do 1,000 nodes form, make 60,000 ranges, commit with a p99 of 250 ms,
and come through a region's loss and return? If not, what fills the machines?

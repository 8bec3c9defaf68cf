# The main job on 50 machines

**Status:** a record of measurements on separate machines.

## The first cluster

**Questions.** Do 50 servers of four cores hold 100,000 transfers a second, with TLS and 200 million accounts? If not, which rate do they hold,
and where does the time go? Does a loss under TLS collapse when the clients have machines of their own? One machine has a sixth of those cores.
The cluster is those 50, and four load machines of four cores in each region. The build is a2d16f61, before any of this round's work on speed.

# The cluster at its real size

**Status:** a record of measurements on separate machines.

## The first cluster

**Question.** Do 25 machines of four cores hold 50,000 transfers/s, with 40 million accounts and 60,000 ranges, for 15
minutes and through the loss of us-east? If not, what stops them? One machine of 32 cores cannot say, as it has a third
of those cores. The cluster is those 25, and a load machine of eight cores in each region. The build is 4d8c395d.

## The second cluster

**Questions.** With the hot row mended, what stops 25 machines next? And what breaks first with 150 nodes, and with
1,000? Our own machine has the memory for neither. A thousand nodes need 50 machines of four cores, so the cluster is
those and the five load machines, for ten minutes.

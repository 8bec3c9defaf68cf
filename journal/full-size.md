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

## The third cluster

**Question.** With the hot row mended and refusals made cheap, do 25 machines come through a loss at 50,000/s? A young
cluster is enough to find the next bottleneck.

## The fourth cluster

**Questions.** Do 150 nodes hold 50,000/s through a loss? With bulletins, do 1,000 form, commit and recover? Packets
alone would fill 50 machines, by calculation, so this one has 100.

## The fifth cluster

**Questions.** The first cluster's again, on the day's last build. Beside it, on 100 more machines that go back after
ten minutes: do 1,000 nodes now commit, and recover from a loss?

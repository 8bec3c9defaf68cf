# One tick for a region's frames

Status: in use. The code is `ticker.go`, `write.go` and `socket.go` in `network/transport`, and `tickFor` in `server/node/tempo.go`.

**Problem, and how we knew.** Once [witnesses shared frames](shared-rounds.md), most frames were those inside a region. Each busy link wrote every
millisecond, and its goroutine was woken twice for that: by the first message, and at the end of its pause. On
[50 machines](fifty-machines.md) a transfer took 4.1 Live packets, and each cost about 85 µs in the tunnel and the kernel, beside our own 50.

**The floor** is one frame for each link and tick. With nine links and 2,000 transfers a second, that is 4.5 frames for a transfer at 1 ms, and 1.5 at 3 ms.

## The design

A message for a busy link wakes nobody. One task writes all the region's links at a tick, and the beat's task writes those to other regions. Such a task must
never wait for one socket, and TLS cannot give up a write. So a layer under TLS gathers the records, and offers them to the kernel in one call. A goroutine takes
over only what the kernel refuses. A quiet link, a full one and a large batch still use the link's own goroutine.

## The length of the tick

a2d16f61 and this design took turns three times on a quiet machine of 32 cores, whose cores waited 3 to 22 s for the host's. One cluster ran all the ticks, in
rotating order. Steps lasted 7 s, clusters were young, and every run passed the ledger's check. The new build has shared rounds too.

```sh
regionfast bench ledger --secure --nodes-per-region 3 --cores-per-region 3 --memory 3GiB --accounts 300000 --ranges 3000 --rate 15000,10000 --duration 7s --cost
```

| Rate | Tick | CPU, µs | Transport, µs | Packets between nodes | A quiet read's median, ms | Local median in us-central, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15,000 | before | collapsed; 823; 811 | -; 191; 185 | -; 4.4; 4.4 | -; 8.8; 8.8 | -; 62; 62 | 7,176; 451; 171 |
| | 1 ms | 777; 782; 786 | 139; 142; 138 | 3.1; 3.1; 3.3 | 9.2; 9.1; 8.3 | 62; 62; 60 | 302; 281; 324 |
| | half a beat, about 2 ms | 752; 737; 769 | 126; 115; 121 | 2.8; 2.7; 2.6 | 10.0; 10.3; 12.0 | 60; 61; 64 | 173; 194; 272 |
| | 3 ms | 727; 729; 731 | 110; 115; 118 | 2.4; 2.5; 2.5 | 13.1; 12.4; 12.8 | 63; 62; 62 | 169; 168; 167 |
| 10,000 | before | 1,090; 1,016; 1,038 | 295; 308; 308 | 6.3; 7.9; 7.9 | 8.4; 5.1; 5.3 | 61; 55; 55 | 198; 163; 163 |
| | 1 ms | 944; 947; 959 | 218; 213; 207 | 5.2; 5.1; 5.2 | 6.4; 6.6; 6.6 | 54; 55; 55 | 162; 162; 163 |
| | 2 ms | 910; 945; 910 | 181; 181; 177 | 4.3; 4.3; 4.2 | 9.1; 9.4; 9.4 | 56; 57; 57 | 162; 163; 162 |

**The choice.** The tick is the beat's period less 2 ms, and at least 1 ms. That is about 1 ms at 10,000 a second, and 2 ms at 15,000. In both a read takes about
1.5 ms longer than before. A fixed 3 ms had the best p99 in all three runs, but costs a read 4 ms, so it is reached only when the cores are 85% full.

**Wrong guess: that waking fewer goroutines would wake fewer threads.** Wake-ups stayed at two to four for a transfer, and Go's scheduler fell only from 48 to 38 µs
at 10,000 a second. The transport's cost follows the frames, at 45 to 50 µs each. We did not measure the shared rounds and the tick apart.

## A node that has lost its CPU

On 50 machines, a node sent 5,450 Live frames a second at 400 transfers, and 7,500 at four times that. With the tunnel, the kernel and the wake-ups each cost 0.2 ms.
So a node whose host left it 1.6 cores spent nearly all of them on a rate of packets that hardly follows the load, and half of those were its peers' choice.

The tick therefore goes on to 6 ms on full cores, and each frame carries it. A busy sender skips the ticks and beats that come too soon for the receiver. By calculation, a starved node
with nine neighbours then sends and receives about 2,200 frames a second each way. That was not measured. Its messages take a few milliseconds longer, where its queue for a core was over 20.

## Considered, and not built

- **Reading while the witnesses are asked** would halve a read's hops. But the reader's timestamp may then be below that of a transaction which has been acknowledged.
  A leaseholder that vouches for its row up to the witnessed time without raising its read mark allows a cycle through a third transaction, if it has stopped too. That needs a model first.
- **Locking the phases of two nodes' ticks** shortens the trip from one end, and lengthens it from the other by as much.
- **Sparing the read that finds a socket empty** would save about 2 µs a frame, and needs TLS to be driven from inside the poller's callback.

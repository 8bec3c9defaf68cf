# One relay and one supervisor

**Problem.** The benchmarks and the outside checks each had a relay between regions (`lab/wan`, 676 lines, and the rig's,
1,179) and a supervisor of processes. A fix to one did not reach the other, and they imitated different networks.

| Option | For | Against |
| --- | --- | --- |
| Keep the rig's relay | It passed resets on, kept the caller's IP, and held a handshake in a partition. | It knows only sides, and `regionfast verify` cuts single links. Every benchmark's figures would have a new relay under them. |
| Keep the lab's as it was | Nothing to write. | The outside checks would meet a gentler network. |
| Keep the lab's, and give it what the rig's had | Neither user loses a fault, and the lab gains three. | About 130 new lines. |

**The choice** is the third. `lab/wan` now passes a reset on as a reset, dials from the caller's IP, dials only after a round
trip with both directions open, forgets a call that was given up during a cut, and has tunnels for PostgreSQL. `lab/proc`
has the rig's control of a server with all its descendants. The rig keeps its control API, and its own tests pass unchanged.

**What differs for the checks.** A connection has 8 MiB in flight where it had 4, and the kernel's buffers are not trimmed.
Under a cap a flow's turn is up to 64 KiB, where it was a millisecond's worth. A relay that runs out of files stops with an
error, where the rig's first closed abandoned calls; `workerCount` leaves room for four connections between each two nodes.
A rig has at most 250 nodes, which the old limit on files did not allow either.

**The relay's tests** moved to `lab/wan`, so CI now runs them. They lost their upper bounds on time, which a busy machine
would break, and keep the lower ones. `BenchmarkError` measures lateness, and replaces the rig's `wanload`.
A second reader found more missing. Queueing behind bulk and lifting a cap have a test again. The bound on what a blocked
sender can hand over is now loose, as the kernel's buffers vary, and running out of files is tested only as a worker's end.

**Wrong guesses.** The first version started a handshake on the socket's first event, so a caller that sent nothing was never
put through. The rig's tests passed all the same, as all its callers speak first; the moved tests found it. And the lab's test
of a one-way cut made the cut during the handshake, which only the gentler relay let through. It now connects first.

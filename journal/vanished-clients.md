# Telling a vanished client from one that pauses

**Problem, and how we knew.** At cb830dda a client whose machine had gone kept its locks for 150 s if it was idle, and for 938 s if an answer was on its way, since
TCP sends no keepalives while data is unacknowledged. Behind the example's HAProxy the first probe came after two hours. Payments on those accounts stop meanwhile.

| Option | Frees a vanished client | Keeps a live client that does not read |
| --- | --- | --- |
| Shorter keepalives | only an idle one | yes |
| `TCP_USER_TIMEOUT` by default | yes, in up to twice the timeout | **no**: Linux also counts the time for which the client's window is closed |
| A deadline on each write | not if the answer fits in the socket's buffer | no |
| Read the silence from `TCP_INFO` | yes | yes, since its kernel answers the probes of its window |

**The choice** is the last. A connection is closed if its peer has sent nothing for 22 s and owes an answer, at two looks a second apart. A look is one system
call, and is due only when the silence could have become too long. Probes of a closed window back off to two minutes, so each socket sets `TCP_RTO_MAX_MS`, which Linux has from 6.15.

Seconds until an advisory lock was free, with a filter on the client's socket that drops every packet. One run each, on Linux 7.3.

| The client vanishes | Directly | Behind HAProxy |
| --- | --- | --- |
| idle, or in a `COPY` | 21 | 13 |
| as a small or a large answer comes | 23 | 15 |
| 13 s before an answer | 23 | 27 |
| after it has not read for 45 s | 23 | it had been cut off |
| It is alive, and reads 50 KB a second for a minute | kept | kept |
| It is alive, and does not read for 70 s | kept | **cut off** |

**The proxy cannot have both.** HAProxy offers only `tcp-ut`. Without that, a small answer to a vanished client holds its locks for a quarter of an hour, so the example takes it, and says what it
costs. We first gave it 22 s, like the node. An answer that began 19 s after the client had vanished then started the count again, and the lock was free after 42 s.

**Not built.** On older kernels, a user timeout that is moved forward each second would bound the pause between probes. But the kernel counts from a moment that we cannot read, so a wrong guess
would end a live connection. Writing only as much as the peer's window takes would let keepalives do all the work, but clients that pipeline rely on the send buffer.

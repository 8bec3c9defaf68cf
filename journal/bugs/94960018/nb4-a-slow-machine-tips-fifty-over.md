# NB4. One slow machine tips 50 into a lasting overload

Status: open. Found by [the tenth run on 50 machines](../../fifty-machines.md#the-tenth-cluster), once.

**How it shows.** 75,000 transfers a second had been held for seven minutes. Then commits fell to about 65,000, and p99 for those five minutes was 56 s. The merchant's transfers waited far longer than the others, and some for minutes. No node had failed, and no answer was wrong.

**What the counters show.** One server in us-east had lost over a core to its host throughout. Waits for admission, over all nodes, then rose from 200 a second to 6,000, 76,000 and 147,000, in steps of 20 s.
At 76,000 the median server still had 1.2 idle cores, and only those of us-east were full. In the end the clients' connections took 52% of the nodes' CPU, where they had taken 32%, and TLS handshakes 5%.

**Cause.** It is not proved. We suspect that refusals and the clients' retries keep the overload going. Refusals have become quicker since 94960018, and the benchmark's client does not back off as the examples do,
so the new rules may have made this worse. The sixth cluster collapsed at 60,000 without them. No run has compared the two.

**Test.** There is none.

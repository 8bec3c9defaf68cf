# F1, K70, K81. A node at half of its CPU shed clients by chance, and a healthy one ended connections

**Status:** fixed. `balance_load` is off by default.

**Who found it.** An audit of the tests, which played `TestANodeThatIsALittleShortOfCPUShedsClientsAndKeepsItsLeases` under ten seeds. Four failed, so any change could fail CI.
After the fix of XA1, six of the first eight failed, and seed 1 was among them.

**Cause.** We printed each round of the weak node. It had 83 ms of CPU a second, where it had used 100 to 123.

- **It shed late or never.** It then used 72 to 83 ms, since it batches more as it fills. Its queue wandered between 0.5 and 15 ms, and the rule wanted over 5 ms in three rounds of four.
- **It was called sick.** A node went straight to that verdict if it got under 70% of what it had used. At seed 2 that was 83 of 119 ms, which is 69.7%.

**Fix.** The supply and the use of CPU are far steadier than the queue. A node whose supply has been short for two rounds, and that uses four fifths of it, now sheds half of its clients whatever its queue.
It goes straight to being sick only if it is also left with under 40% of its supply. We first moved the threshold on its use. At 60% that failed the unit test of a node that gets exactly that much.
At 63% a node that had lost two thirds of its CPU kept its leases in one seed of five, since its use overlaps that of a node which has lost half.

That rule applies only with `balance_load` on. The default is now off, because its six trials overlapped, and because with it a healthy node ended connections. Some drivers report that as a lost connection,
even after a commit.

**Tests.** The test is unchanged, but that it now turns the setting on, as does `TestAStarvedNodeIsFoundWhileARegionIsAway`. It passed seeds 1 to 10 with each of those three rules.
`TestPaymentsStayQuickBesideAHalvedNodeThatKeepsItsClients` plays the same fault with the default, and passed those seeds too, with a p99 of at most 300 ms.
`TestANodeThatUsesUpAShortSupplyShedsClientsBeforeItsWorkWaits` has the rule. `.ci/long` plays all ten seeds.

**Cost.** With the default, a merchant's leaseholder keeps its share of SQL clients. That was not measured on real machines.

# GA3. `recover` also wrote off the nodes that replaced the lost ones

**Status:** fixed. Release 0.1.0 has it.

**Who found it.** An independent test of the operator's tools.

**How it showed.** Four of five nodes were lost, the operator ran `recover` once, and empty nodes replaced them. After 28 s the cluster was healthy. The survivor was then cut off for 15 s, while the four others
acknowledged 89 commits. After the heal all 89 were gone.

**Cause.** For the minute of an order, `writtenOff` held for any silent node that was not among its survivors. So the survivor took the new members for lost, asked only itself for consent, and seized every range again.
Its leap in generation then overruled the true majority.

**Fix.** A member that has joined since the order is never written off by it, and a bid needs such members' consent too. A node that the order does not name, and that is no member, still counts as gone.

**Test.** `TestAnOverrideWritesOffNoNodeThatJoinsLater` fails without the fix. Six unit tests gave a node an order with no list of missing nodes, which no real order lacks. They now build it as the command does.

**Cost.** If a new member dies within that minute, a range that has yet to be recovered needs a second `recover`.

# A test of the late fixes of old copies, indexes and subscriptions

An independent test tried to break the fixes since 7500bf99, on real nodes with no distance between them. It found seven bugs:
[UB1](ub1-old-entries-are-computed-as-the-owner.md), [UB2](ub2-copy-from-amid-the-growth.md), [UB3](ub3-definer-leaves-entries.md), [UB4](ub4-needless-rebuild-breaks-an-index.md),
[UB5](ub5-upgrade-spares-three-more-forms.md), [UB6](ub6-tls-cancel-reports-failure.md) and [UB7](ub7-recover-drops-a-copys-last-commits.md).

| Fix | What was tried | Result |
| --- | --- | --- |
| TW2 | 10 runs put a copy from before the growth back, in clusters of two to five. Some had splits, merges, or restarts before the remedy. Three went back to the current folder, and six ran `recover`. | One showed UB7. The others kept all that the folder had, and the current folder lost nothing. A copy from amid the growth gave UB2. |
| TW3 | An encrypted folder of a lone node, and a plain one from a cluster of two, were read and backed up beside their cluster. | The cluster was unharmed. The second does not serve after a restart, as it waits for its partner again. |
| TQ1, TQ2, UC1 | 13 blackouts under writes, splits and merges, with one or two nodes gone, or one gone and one old, and then `recover`. Some had new nodes, or a second blackout. | No acknowledged commit was lost. No range needed a bid, so these show only that the fixes do no harm. |
| The same | 4 runs with two to four old disks and one gone. The missing node was then replaced, and another killed. | Every node served, and kept every commit from after `recover`. Here too no range needed a bid. |
| TW1 | Its own steps, once. | The moved rows were kept. |
| OL12 | 14 forms of roles and functions, against 5e2a1ea6 and PostgreSQL 15. | UB1, and then UB3. The steps of both pass since their fixes. |
| TZ1 | Its own steps, and five functions under a database's zone and date style. | All were right after `recover`. |
| TZ2, TZ3 | Their own steps, 18 more forms, and seven functions that should be spared. | UB4 and UB5, whose steps pass since their fixes. |
| OL11, OL13, C7 | 3 runs added 13 tables to a subscription under load, with kills and pauses. 2 had values of 40 MB, and 200,000 rows with no columns. | Every table matched PostgreSQL's. |
| TY5, TY9, TZ4 | Their own steps, once each. | TY5 ends with `57P03` after 16 s, as its fix intends. The others pass. |
| Z2 | Logins under TLS beside 400 busy clients of one node. | 150 took 0.6 s at most. We did not check that a crowd waited for credits. An encrypted cancel gave UB6, which passes since its fix. |
| UB2, UC2 | Two runs with a copy from amid the growth, three with a mere reboot then, and one of the blackouts above. | Ranges waited, and no reboot made one wait. One range of eight still went back in silence, as UB2's page says. |

**Not tried.**

- The age of keys in an outage was only read, since a key lasts at least an hour.
- OL14, the fixes of TY1 to TY4, and KB40, which has no fix.
- A cascade whose deleter owns the index's function. By reading, it can still leave entries behind, as in UB3.
- A copy that is put back after the cluster has shrunk to one node, and while it grows again. By reading, `Spread` only rises, so the only copy could be set aside as in TW2.
- An outgrown folder that has a subscription, and so may read its cluster's slot when it is started.

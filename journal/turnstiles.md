# Locks that keep others out, at no cost where nobody takes them

**Problem, and how we knew.** `LOCK TABLE` and `FOR KEY SHARE` let sessions pass that PostgreSQL holds up: see [KB24](bugs/5e2a1ea6/kb24-locks-keep-too-few-out.md).
PostgreSQL has every statement lock its tables. Here that would be a trip for every transfer.

We built only the options marked as chosen. The others were ruled out by reasoning, and have no numbers.

| To wait for the writers under way | Verdict |
| --- | --- |
| Every writer shares the gate. | A trip for each transfer, and no groups. |
| The locker polls the nodes until their writers have ended. | No search for deadlocks sees that wait. |
| The gate lets a writer commit while the locker waits for it. | If that wait's lock is lost, the writer commits behind the locker, and a poller misses a row. |
| **Chosen:** a turnstile closes before the gate, and each node takes a lock for its writers when it is asked. | The gate and its proof stay as they were. Deadlocks, `lock_timeout` and `pg_locks` need nothing new. |

| To tell an UPDATE from a DELETE | Verdict |
| --- | --- |
| Treat `FOR KEY SHARE` as `FOR SHARE`. | It stops payments that PostgreSQL lets pass. |
| Two more modes in the lock table. | Its queues, its transfers of locks and its messages all take an exclusive lock to be alone. |
| A second key for each row, which every remover locks. | It doubles the locks of every DELETE and `FOR UPDATE`. |
| **Chosen:** the same, but only in a table that has ever seen `FOR KEY SHARE`. | Its first sharer must look for removers that began earlier. |

Both reuse the gates' closings and their cache, under other ids. So there is no new stored format, and a statement on a table that is never locked pays one look-up in memory.

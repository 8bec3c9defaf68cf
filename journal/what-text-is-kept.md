# What text of a statement is kept

**Problem, and how we knew.** Passwords reached [the log of lock waits](bugs/94960018/sa1-lock-log-has-a-password.md), [the slow log](bugs/94960018/sa5-slow-log-has-a-password.md) and [the audit log's past](bugs/94960018/sa11-audit-logs-past-has-a-password.md), as arguments of routines. Each earlier fix had marked one log when a routine came to set a password.

| Option | Outcome |
| --- | --- |
| Tell every log when a routine sets a password | Cannot work. A waiter is logged before it gets there, and a failed call never does. |
| Search routines' bodies for the word | Rejected unbuilt. Dynamic SQL and nested calls defeat it. |
| Hide all constants everywhere | Rejected unbuilt. A plain statement cannot set a password, nor can its triggers, and operators find sessions by their text. |
| Hide the constants of what can call a routine | Chosen. |

**The choice.** `keptText` goes by the statement's tree alone, and runs only when somebody looks. The audit log's committed entries need the arguments, so they are the one exception: they have them once the statement has ended without setting a password.

**A wrong guess.** We took the statement cache for the only source of statements. `PREPARE` makes its own, which showed the whole query string that it came in, even one with `CREATE ROLE`. It now shows what that string shows.

**What it does not do.** A password that is put into a table or a setting by one statement, and set by another, shows in the first. A user's function that has the name of a built-in one is taken for that.

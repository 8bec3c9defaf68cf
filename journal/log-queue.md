# A log that holds nobody up

**Problem, and how we knew.** At cb830dda each line was a blocking write to standard error. When one node's collector stopped reading, its logins hung after 656, and it never
dialled a restarted peer again, because it logs before it dials. When the collector exited, the next line ended the node with SIGPIPE.

| Option | Why not |
| --- | --- |
| Make standard error non-blocking | The flag is shared with whoever else has the pipe, and does nothing for a file on a stalled disk. |
| A queue that nobody waits for | A crash loses the last lines. Those explain the crash, and the audit log promises that a login is in the node's log at once. |
| A queue, and a wait of 20 ms at most | This is the choice. After one wait that ran out, nobody waits for 10 s. |

So a healthy log is as prompt as it was, and a stalled one takes 0.2% of one goroutine's time. A flood of logins can fill only a quarter of the queue, which leaves the rest to warnings and
audit entries. Lines are written one at a time, since a pipe keeps only short writes whole among several writers.

**What is left.** Go writes the stack trace of a panic straight to standard error. A node that crashes while its pipe is full therefore exits only once the pipe is read or closed. Its peers
treat it as dead meanwhile. To send the trace elsewhere while the log is stalled would lose the only evidence of the crash.

# SA5, K40: the slow log had the password of a call that failed

**Who found it.** An independent test of privileges, policies and logs.

**How it showed.** A call ended in `lock_timeout` before it had set its password, and was logged. The client's second try set the same password.

**Cause.** A batch was marked as secret only when its routine reached the statement.

**Fix.** [One function](../../what-text-is-kept.md) hides the constants of any statement that can hand them to a routine. The audit log's `denied` and `operator` entries use it too.

**Cost.** Those entries no longer show the arguments of calls.

**Tests.** `TestNoViewShowsWhatARoutineIsGiven`.

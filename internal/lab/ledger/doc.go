// Package ledger is the project's main workload: double-entry transfers, exactly once, from five
// regions, with uneven traffic. docs/benchmarking.md defines it.
//
// The load is open: transfers fall due by the clock, however the database is doing, and a wait
// counts from when a transfer was due. A generator that waited for answers would ease off just
// when the database stalls, and so hide the stall.
//
//	Workload ──draws──▶ transfer ──Flow sends, retries──▶ database
//	                       │ the log keeps each one, with its answers and their times
//	                       ├──▶ Summarize: waits, rates and a timeline
//	                       └──▶ Check: does the database agree with every answer?
//
// The log costs about 100 bytes a transfer. Nothing is worked out while the load runs, which keeps
// the generator cheap, and lets any period be summarised afterwards.
package ledger

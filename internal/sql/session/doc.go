// Package session runs PostgreSQL's SQL on package kv. It has an [Engine] for each node, and a [Session] for each
// connection.
//
//	requests --> steps --> one transaction's worth --> parse --> plan --> exec --> kv
//	             batch.go        runner.go             (both cached: statement_cache.go)
//
// The idea that matters most is in runner_oneshot.go. When a transaction arrives whole, the session runs it
// without asking any range whether its rows exist or its balances suffice, holds the answers back, and
// lets the commit check the assumptions: one round in all. If one was wrong, the answers are taken back and
// the transaction runs again the slow way, so a client only ever sees what PostgreSQL would have said.
//
// # The parts
//
// A file's name begins with the part that it belongs to. Session itself has these:
//
//	session      opening and closing a session
//	statement    planning and running one statement, and SET, EXPLAIN and the other utilities
//	txn          beginning and ending transactions, savepoints, idempotency keys, and reads of the past
//	locks        advisory locks and LOCK TABLE, whose state is in package ordering
//	engine       what the sessions of a node share
//
// The rest of a session's state has owners. Each is a field of Session, and only its own files change it.
//
//	batch        the requests that are being answered, their clock and their timeout
//	portals      prepared statements, portals and cursors
//	runner       the runs of a transaction: retries, speculation, and shipping to the executor of hot rows
//	login        the role that the session acts as, and its privileges
//	auditor      entries of the audit log
//	routines     the functions, procedures and triggers that are running
//	draws        values of sequences, and transaction numbers
//	notifier     LISTEN and NOTIFY
//	schema       schema changes, and temporary tables
//	loader       COPY, and other statements that write in bulk
//	replication  change feeds and subscriptions
//	upkeep       repairs in the background, after an upgrade or an unsafe recovery
//	memory       what the session counts against the node's memory
//	presence     what other sessions see of it, cancellation, and metrics
//
// New state goes to the owner that changes it. If it ends with the transaction, it goes in type transaction instead,
// and txn_lifetimes.go says where, so that a savepoint or a retry restores it.
//
// The packages below this one each hold a stage: parse, plan, exec; ddl for schema changes; catalog,
// settings, types and builtin for what they work on. Packages ordering, placing and monitor each own a part of a
// session's state too, and see the rest through a small Env. Package pgwire is above it.
package session

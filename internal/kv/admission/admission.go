// Package admission makes an overload end by itself. It bounds the work that is under way at each node, so that
// the work which is admitted finishes before its clients give up, and the rest waits where waiting costs nothing.
//
// The mechanism is credit-based flow control, as in Breakwater (Cho et al., OSDI 2020). A credit is the right to
// have one call under way at a node:
//
//	gateway (Limiter)                                     leaseholder (Grantor)
//	  takes one of its own credits, before it runs SQL
//	  takes a credit at each leaseholder of the call
//	  sends the call, with the count of credits in use -->  measures how long work waits in its queues
//	  returns the credits when the call ends          <--   replies, with the credits that each gateway may use
//
// Each node sizes its grant from its own queues (see window). Every gateway gets the same grant, so the gateways
// that send the most are the first to be held back, which is max-min fairness. A slow node holds back only the
// transactions that need it, and so does a busy range (ranges.go) or row (rows.go).
//
// A transaction that finds no credit waits in a queue, oldest first, for MaxWait if many others wait too (crowd.go). It
// is then refused, with none of it sent, or at once if the queue is stuck (quick.go). If its client sends it again, it
// keeps the age of its first try (refusals.go), at any gateway (strays.go). Each role has its own queue (roles.go).
//
// Only a transaction's first call waits. Refusing a later one would waste what the earlier ones cost.
package admission

import (
	"errors"
	"time"
)

const (
	// AnswerWithin is when an overloaded node refuses what it has not done. Payment clients commonly give a node one
	// second, of which their own trip to it may take a part. Refusing any sooner only brings them back sooner.
	AnswerWithin = 700 * time.Millisecond
	// roomForQueues is how much later than that a refusal may be, for the waits in the node's own queues.
	roomForQueues = 200 * time.Millisecond
	// MaxWait is how long after its arrival a transaction can still be admitted. It leaves the rest of the client's
	// second for a commit across regions under full load, or for the three trips of one that is declined.
	MaxWait = 300 * time.Millisecond
	// Up to fewWaiters transactions that wait for credits are no crowd (see crowd.go), and may wait for longWait.
	fewWaiters, longWait = 32, 5 * time.Second
	// CreditLife is how long a call keeps its credits while it may be waiting for a lock or for an election. That costs
	// no node anything, so it must not keep others out. A commit that is merely slow keeps them until it ends.
	// Credits that no call uses lapse after as long: see lapse.go.
	CreditLife = 500 * time.Millisecond
)

// ErrRefused means that a transaction waited and got no credit in time. Nothing of it has been sent.
var ErrRefused = errors.New("no credit became free in time")

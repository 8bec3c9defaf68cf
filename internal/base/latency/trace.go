// Package latency explains slow statements: what each waited for, and what its nodes were doing then.
//
//	a client's Trace --> the stages of one statement, and the node of its longest wait --> Tally, and the slow log
//	Upkeep           --> when the process was checkpointing, flushing or merging        --> the node's record of queues
//
// A Trace travels in the client's context, so a place that waits needs two lines and no new argument. Work that has no
// client, and all that the simulator runs, has no Trace and reads no clock. Nothing here changes what a node does.
package latency

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"regionfast/internal/base"
)

// Stage is something that a statement waits for.
type Stage uint8

// The stages.
const (
	Gateway   Stage = iota // all that is no other stage: running SQL, and waiting for a core of the client's node
	Admission              // a credit
	Election               // a range to have a leaseholder
	Clock                  // the clock's witnesses, or a commit's timestamp to be past
	Read                   // leaseholders to answer a read, which may wait for a commit that is under way
	Lock                   // leaseholders to grant locks
	Prepare                // majorities to store the prepare records
	Executor               // the node that runs transactions on hot rows

	Stages = iota
)

func (s Stage) String() string {
	return [Stages]string{"gateway", "admission", "election", "clock", "read", "lock", "prepare", "executor"}[s]
}

// Waits is where one statement's time went.
type Waits struct {
	Spent [Stages]time.Duration
	// Node is the one that its longest wait was for, or zero if that was the client's own.
	Node base.NodeID
}

// String lists the stages that took a millisecond or more.
func (w Waits) String() string {
	var stages []string
	for stage, spent := range w.Spent {
		if spent >= time.Millisecond {
			stages = append(stages, fmt.Sprintf("%v:%d", Stage(stage), spent.Milliseconds()))
		}
	}
	return strings.Join(stages, ",")
}

// Trace gathers the waits of one client. It is safe for concurrent use, since a statement may have several tasks.
type Trace struct {
	mu      sync.Mutex
	waits   Waits
	counted time.Duration // in all stages, ever
	longest time.Duration // of this statement's waits
}

type traceKey struct{}

// With returns a context whose waits go to a trace.
func With(ctx context.Context, t *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, t)
}

// Take returns the waits since the last call, for a statement that has taken so long in all.
func Take(ctx context.Context, took time.Duration) (waits Waits) {
	var longest time.Duration
	if t, ok := ctx.Value(traceKey{}).(*Trace); ok {
		t.mu.Lock()
		waits, longest = t.waits, t.longest
		t.waits, t.longest = Waits{}, 0
		t.mu.Unlock()
	}
	for _, spent := range waits.Spent {
		took -= spent
	}
	waits.Spent[Gateway] = max(took, 0)
	if took > longest {
		waits.Node = 0
	}
	return waits
}

// Wait is one that has begun. The zero value counts nothing.
type Wait struct {
	trace   *Trace
	stage   Stage
	began   time.Duration
	counted time.Duration // the trace's, at that time
}

var processStart = time.Now()

func now() time.Duration { return time.Since(processStart) }

// Begin starts a wait of the context's client, if it has one.
func Begin(ctx context.Context, stage Stage) Wait {
	t, ok := ctx.Value(traceKey{}).(*Trace)
	if !ok {
		return Wait{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return Wait{trace: t, stage: stage, began: now(), counted: t.counted}
}

// End counts the wait, less any others that have ended within it. The node is the one that it waited for, or zero.
func (w Wait) End(node base.NodeID) {
	t := w.trace
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	took := max(now()-w.began-(t.counted-w.counted), 0)
	t.counted += took
	t.waits.Spent[w.stage] += took
	if took > t.longest {
		t.longest = took
		t.waits.Node = node
	}
}

package waits

import (
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv/rpc"
)

// An old transaction is first in every queue, but the holder of its row may be young, and at the end of another queue.
// One with many rows would meet such a holder at each. So it lends them its age: that is priority inheritance. They
// answer if their own queues move, or they are at work, which tells a crowd from an idle holder.

// HurryEvery is the least time between two calls of Hurry for the same keys.
const HurryEvery = time.Second

// NoteWork says that a one-shot transaction's request for locks has ended. For a while it then counts as at work.
func (v *Vertex) NoteWork(now time.Duration) { v.workedAt.Store(int64(now)) }

// NoteAnswer follows an answer that names holders, and is told whether they have changed. It reports whether the wait
// has come nearer to its end, in that way or because they have moved up in a queue.
func (v *Vertex) NoteAnswer(changed bool, now time.Duration) (moved bool) {
	v.g.mu.Lock()
	defer v.g.mu.Unlock()
	if v.wait == nil {
		return changed
	}
	moved = changed || v.wait.holderMoved
	v.wait.holderMoved = false
	if moved {
		v.wait.movedAt = now
	}
	return moved
}

// Hurry sends rpc.Hurry to some holders that the transaction waits for.
func (v *Vertex) Hurry(holders []base.TxnID) {
	v.g.mu.Lock()
	age := v.age()
	v.g.mu.Unlock()
	questions := make([]rpc.Question, len(holders))
	for i, holder := range holders {
		questions[i] = rpc.Question{About: holder, Kind: rpc.Hurry, Initiator: v.owner, Age: age}
	}
	v.g.ask(questions)
}

// age returns when the transaction began, or the oldest one that has lent it its age. The caller holds g.mu.
func (v *Vertex) age() base.Timestamp {
	if v.wait == nil || v.wait.borrowed == 0 {
		return v.owner.Time
	}
	return v.wait.borrowed
}

// answerHurry returns what a transaction sends for an rpc.Hurry. The caller holds g.mu.
func (v *Vertex) answerHurry(q rpc.Question) (answers []rpc.Question, requests []rpc.Request) {
	w := v.wait
	now := v.g.cfg.Host.Now()
	movedAt := time.Duration(v.workedAt.Load())
	if w != nil {
		movedAt = w.movedAt
	}
	if movedAt != 0 && now-movedAt < HurryEvery*3/2 {
		answers = []rpc.Question{{About: q.Initiator, Kind: rpc.HolderMoves}}
	}
	if w == nil {
		return answers, nil
	}
	if q.Age < v.age() {
		w.borrowed = q.Age
	} else if w.borrowed == 0 || now-w.hastenedAt < HurryEvery {
		return answers, nil
	}
	w.hastenedAt = now
	for _, share := range w.shares {
		hasten := rpc.Request{Kind: rpc.Hasten, Owner: v.owner, Time: w.borrowed, Footprint: share.Outline()}
		requests = append(requests, hasten)
	}
	return answers, requests
}

// Package syncstamp proves, after a mere restart of the process, that a data folder is not an older
// copy of itself.
//
// A folder cannot tell by itself: a copy is just as consistent as the original. So each sync of the
// Raft log has a stamp, the random id of the run and a count of syncs, which is also noted in a page
// of the machine's memory that outlives the process.
//
//	log      (A,7) (A,8) (A,9) killed          stamp page (A,8): killed before it noted the last sync
//	(A,9) and (A,8) are vouched for; (A,7) is an older copy; (B,12) is a copy that ran elsewhere
//
// A stamp is noted after the fsync and before anything that relies on it leaves the node, so a
// folder that is vouched for has everything the node ever promised. A reboot wipes the page, and
// then the node is in recovery and must ask its peers. Losing a stamp page is therefore always safe.
//
// The order at start matters, because from the first sync on the folder is vouched for again:
//
//	if !w.Vouches(log.Stamp()) { log.SetNote("doubt", ...) }
//	log.SetRun(w.Incarnation())
//	log.Sync(); w.Note(log.Stamp())    // and so after every Sync
//
// A stamp page knows only its own machine. Whether the node has run on another since is for its
// peers to say: see boots.go in package clock. So is whether the machine has been put back: see Beats.
package syncstamp

import (
	"sync/atomic"

	"regionfast/internal/base/assert"
)

// Page is the memory that outlives a process. The zero Page vouches for nothing. A process may be
// killed between any two stores to it.
type Page struct {
	run, syncs atomic.Uint64 // the last stamp noted
	// next is the last run to have started. Until that run notes a stamp it has promised nothing, so
	// any of its stamps is good. Without this, a kill just after its first fsync would cause recovery.
	next atomic.Uint64
	// hasPeers is 1 once the node's cluster has had another member.
	hasPeers atomic.Uint64
}

// Stamp is one run's use of a page. It is for one goroutine at a time.
type Stamp struct {
	Beats *Beats // nil, unless it comes from Open

	page    *Page
	run     uint64
	release func() error
}

// New returns a stamp page on a page that the caller keeps, as the simulator does. The run is random.
func New(page *Page, run uint64) *Stamp {
	return &Stamp{page: page, run: max(run, 1), release: func() error { return nil }}
}

// Incarnation returns the id with which this run must stamp its syncs.
func (w *Stamp) Incarnation() uint64 { return w.run }

// NotePeers records that the node's cluster has other members, so that an emptied folder does not pass for a new one.
func (w *Stamp) NotePeers() { w.page.hasPeers.Store(1) }

// Vouches reports whether a log with this stamp is current. Call it once, before the first sync.
func (w *Stamp) Vouches(run, syncs uint64) bool {
	p := w.page
	if w.Beats != nil && w.Beats.putBack.Load() != 0 {
		p.run.Store(0)
		p.next.Store(0)
	}
	var current bool
	if run == p.run.Load() {
		current = run != 0 && syncs >= p.syncs.Load()
	} else {
		current = run != 0 && run == p.next.Load()
	}
	if current {
		p.note(run, syncs) // this run may rely on a sync that the last one did not live to note
	}
	if w.Beats != nil && !current {
		w.Beats.own.Store(noBeat)
		w.Beats.putBack.Store(0)
	} else if w.Beats != nil {
		w.Beats.own.CompareAndSwap(0, 1) // an older release's page, which must begin alike each time that it is put back
	}
	p.next.Store(w.run)
	return current
}

// Note records the stamp of a sync of this run. It makes no system call.
func (w *Stamp) Note(run, syncs uint64) {
	if run != w.run {
		assert.That(false, "the witness of run %x is given a stamp of run %x", w.run, run)
	}
	w.page.note(run, syncs)
}

// note never leaves one run's id beside another's count.
func (p *Page) note(run, syncs uint64) {
	if p.run.Load() != run {
		p.run.Store(0)
	}
	p.syncs.Store(syncs)
	p.run.Store(run)
}

// Close leaves the page for the next run. The stamp page must not be used afterwards.
func (w *Stamp) Close() error {
	w.page = nil
	return w.release()
}

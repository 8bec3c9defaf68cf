package ordering

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
)

// A transaction that has passed an open turnstile has no lock for which LOCK TABLE could wait. So the locker asks every
// node to take one now for each such transaction, on a key of its own, as PostgreSQL does with its fast-path locks. That
// stand-in belongs to the user's session, so deadlocks through it are found as any others are.

// Muster asks a node for the transactions that use some tables in some way.
type Muster struct {
	Tables []catalog.ID
	Use    Use
	Asker  uint32 // a session, which does not count
}

// users is what one session's transaction does with tables. Its own goroutine alone adds and removes arrivals, and so may
// read all but their stand-ins without the mutex.
type users struct {
	mu       sync.Mutex
	arrivals []arrival
	count    int // of all that there have been
}

// arrival is one use of one table.
type arrival struct {
	number   int // of those before it
	table    catalog.ID
	use      Use
	mustered bool // it is not of a provisional run, which can be run again unseen
	standIn  kv.Txn
	name     string // of the stand-in's key
}

func (a *arrival) is(table catalog.ID, use Use) bool {
	return a.table == table && (a.use == use || use < a.use && a.use <= Writes)
}

// has reports whether the transaction has come for a use, or for one that implies it.
func (u *users) has(table catalog.ID, use Use) bool { return u.find([]catalog.ID{table}, use) != nil }

func (u *users) find(tables []catalog.ID, use Use) *arrival {
	for i := range u.arrivals {
		for _, table := range tables {
			if u.arrivals[i].is(table, use) {
				return &u.arrivals[i]
			}
		}
	}
	return nil
}

// arrivedFor reports whether the transaction has come for that very use.
func (u *users) arrivedFor(table catalog.ID, use Use) bool {
	first := u.find([]catalog.ID{table}, use) // a weaker use never arrives after a stronger one
	return first != nil && first.use == use
}

func (l *Locks) arrive(table catalog.ID, use Use) {
	mustered := !l.env.Provisional() && l.env.Member() == nil
	l.users.mu.Lock()
	defer l.users.mu.Unlock()
	l.users.arrivals = append(l.users.arrivals, arrival{number: l.users.count, table: table, use: use, mustered: mustered})
	l.users.count++
}

func (u *users) leave(table catalog.ID, use Use) {
	u.leaveIf(func(a arrival) bool { return a.table == table && a.use == use })
}

func (u *users) leaveIf(leaves func(arrival) bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, a := range u.arrivals {
		if a.standIn != nil && leaves(a) {
			a.standIn.Rollback()
		}
	}
	u.arrivals = slices.DeleteFunc(u.arrivals, leaves)
}

// Answer has the node see the closing that comes before a muster, and returns the names of some sessions' stand-ins.
func (n *Node) Answer(ctx context.Context, m Muster, sessions []*Locks) []string {
	n.Invalidate(catalog.Closings(append(turnstiles(m.Tables, anyUse), turnstiles(m.Tables, m.Use)...)...))
	names := make([]string, len(sessions))
	var wg sync.WaitGroup
	for i, l := range sessions {
		var isUser bool
		if l.env.ID() != m.Asker {
			names[i], isUser = l.users.offer(m, nil, "")
		}
		if isUser && names[i] == "" {
			wg.Go(func() { names[i] = l.standIn(ctx, m) })
		}
	}
	wg.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// offer gives a stand-in to the arrival that a muster is about, unless that has one. It returns the name of the one it has.
func (u *users) offer(m Muster, standIn kv.Txn, name string) (_ string, isUser bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	a := u.find(m.Tables, m.Use)
	if a == nil || !a.mustered {
		return "", false
	} else if a.standIn == nil {
		a.standIn, a.name = standIn, name
	}
	return a.name, true
}

// standIn returns the name of a new stand-in, or "" if there is none to wait for.
func (l *Locks) standIn(ctx context.Context, m Muster) (name string) {
	offered := rand.Text()
	txn := l.node.db.Begin(kv.Options{Session: l.env.ID()})
	if txn.Do(ctx, []kv.Op{{Kind: kv.Lock, Key: standInKey(offered)}}) == nil {
		name, _ = l.users.offer(m, txn, offered)
	}
	if name != offered {
		txn.Rollback()
	}
	return name
}

// standInKey is among the gates, so that a schema change can take its lock away.
func standInKey(name string) base.Key { return catalog.Gates.Start + "\xff" + base.Key(name) }

func (l *Locks) muster(tables []catalog.ID, use Use) []string {
	return l.node.sessions.Muster(l.env.Context(), Muster{Tables: tables, Use: use, Asker: l.env.ID()})
}

// awaitUsers reports whether the transactions under way that use some tables have ended. Others may have gone ahead of the
// locker while it waited, so it then musters again.
func (l *Locks) awaitUsers(tables []catalog.ID, use Use, wait bool, courtesy kv.Courtesy) (bool, error) {
	const maxMusters = 32        // if the turnstile's lock has been lost, new users come for ever
	awaited := map[string]bool{} // a schema change takes their locks away, and they go on
	for range maxMusters {
		names := slices.DeleteFunc(l.muster(tables, use), func(name string) bool { return awaited[name] })
		if err := l.env.Context().Err(); len(names) == 0 || !wait || err != nil {
			return len(names) == 0 && err == nil, err
		} else if err := l.awaitStandIns(names, courtesy); err != nil {
			return false, err
		}
		for _, name := range names {
			awaited[name] = true
		}
	}
	return true, nil
}

// awaitStandIns sets some courtesies in turn, so that another can follow kv.HasMadeWay.
func (l *Locks) awaitStandIns(names []string, courtesies ...kv.Courtesy) error {
	var ops []kv.Op
	for _, name := range names {
		ops = append(ops, kv.Op{Kind: kv.Lock, Key: standInKey(name)})
	}
	txn := l.env.Sibling()
	defer txn.Rollback()
	for _, courtesy := range courtesies {
		txn.SetCourtesy(courtesy)
	}
	return txn.Do(l.env.Context(), ops)
}

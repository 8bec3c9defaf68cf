package ordering

import "regionfast/internal/sql/catalog"

// FOR KEY SHARE shares a row's base.KeyLock. A remover, which is whoever deletes the row, changes its key or takes it FOR
// UPDATE, locks that too. But most tables never see FOR KEY SHARE, and their removers must not pay for a second lock. So
// a table's first sharer writes the closing removesKeys, from which on they do. Once no remover from before that is
// under way, a sharer writes removersLock.

// MustLockKeys comes before a statement removes some keys of a table, and reports whether it must lock them.
func (l *Locks) MustLockKeys(table *catalog.Table) (bool, error) {
	if !l.hasGate(table) {
		return false, nil
	}
	table = l.rootOf(table)
	isNew := !l.users.has(table.ID, removesKeys)
	if isNew {
		l.arrive(table.ID, removesKeys)
	}
	must, err := l.wasEverClosed(turnstile(table.ID, removesKeys))
	if must && isNew {
		l.users.leave(table.ID, removesKeys)
	}
	return must, err
}

// AllLockKeys reports whether every remover is known to lock its keys by now. It neither waits nor writes.
func (l *Locks) AllLockKeys(table *catalog.Table) (bool, error) {
	if !l.hasGate(table) {
		return true, nil
	}
	return l.wasEverClosed(turnstile(l.rootOf(table).ID, removersLock))
}

// WillShareKeys comes before FOR KEY SHARE. It reports false if a remover may be under way that has locked only its rows.
func (l *Locks) WillShareKeys(table *catalog.Table) (allLock bool, _ error) {
	if allLock, err := l.AllLockKeys(table); allLock || err != nil {
		return allLock, err
	}
	table = l.rootOf(table)
	if err := l.closeOnce(turnstile(table.ID, removesKeys)); err != nil {
		return false, err
	}
	if len(l.muster([]catalog.ID{table.ID}, removesKeys)) > 0 {
		return false, nil
	} else if l.users.has(table.ID, removesKeys) { // other sharers must go on looking for this one
		return true, nil
	}
	return true, l.closeOnce(turnstile(table.ID, removersLock))
}

// rootOf returns the table whose closings count for a partition, as its rows can be named through any ancestor.
func (l *Locks) rootOf(table *catalog.Table) *catalog.Table {
	for table.PartitionOf != 0 {
		parent := catalog.Get[*catalog.Table](l.pin.Snapshot().Unnoted(), table.PartitionOf)
		if parent == nil { // the transaction has dropped it
			break
		}
		table = parent
	}
	return table
}

// closeOnce writes a closing unless there is one. Many sessions may try at once.
func (l *Locks) closeOnce(id catalog.ID) error {
	if isClosed, err := l.wasEverClosed(id); isClosed || err != nil {
		return err
	}
	_, failure := l.node.WriteClosings(l.env.Context(), []catalog.ID{id})
	l.node.Invalidate(catalog.Closings(id))
	if isClosed, err := l.wasEverClosed(id); isClosed || err != nil {
		return err
	}
	return failure
}

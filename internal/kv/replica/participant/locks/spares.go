package locks

// Spares is the key states and records that the tables of one shard have finished with. One that was freed a moment
// ago is still in the processor's cache, as new memory is not. The zero value is ready.
type Spares struct {
	keyStates freeList[keyState]
	prepared  freeList[Prepared]
}

// maxSpares is more than a shard frees in one turn. It comes to under a megabyte.
const maxSpares = 1024

type freeList[T any] []*T

func (l *freeList[T]) take() *T {
	n := len(*l)
	if n == 0 {
		return new(T)
	}
	spare := (*l)[n-1]
	(*l)[n-1] = nil
	*l = (*l)[:n-1]
	return spare
}

// give takes an item to which nothing points any more.
func (l *freeList[T]) give(spare *T) {
	if len(*l) < maxSpares {
		*l = append(*l, spare)
	}
}

// Share has the table use a shard's spares, and not its own.
func (t *Table) Share(spares *Spares) { t.spares = spares }

// free returns where the table's spares are.
func (t *Table) free() *Spares {
	if t.spares == nil {
		t.spares = new(Spares)
	}
	return t.spares
}

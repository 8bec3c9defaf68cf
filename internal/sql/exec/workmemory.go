package exec

import (
	"cmp"
	"math"

	"regionfast/internal/sql/budget"
	"regionfast/internal/sql/spill"
)

// This file decides when a sort, a grouping or a join turns to the disk: once it has had its share of the node's memory
// for SQL, or sooner if little of that is free, whoever has taken it.

const (
	// A sort may hold one part in operatorShares of the memory, and a hash table twice as much.
	operatorShares = 6
	// Operators go gently with the last part in reserveShares, since what cannot spill needs that.
	reserveShares = 3
	// Each may then still take one part in scarceShares of what is free.
	scarceShares = 16
	// leastWorkMemory is what one may always hold. Those of one join together fit in budget.Allowance.
	leastWorkMemory = 32 << 10
)

// Spilling says where a statement's operators put what does not fit in memory, and when.
type Spilling struct {
	Folder     *spill.Folder // if it is nil, they take all the memory that they can get
	Holder     *spill.Holder // whose room the files take
	WorkMemory int           // if it is not zero, it replaces an operator's usual share, as tests need
	TaskRows   int           // likewise, the fewest rows that are worth a core of their own
}

// memoryGauge tells how much an operator may hold. Any goroutine may use it.
type memoryGauge struct {
	pool   *budget.Pool // nil if there is no limit
	share  int          // of a sort, while memory is plentiful
	unused int          // what the statement has taken from the pool, and does not use now
}

func (c *Context) gauge() memoryGauge {
	account := c.Env.Account()
	if account == nil || c.Session == nil {
		return memoryGauge{share: math.MaxInt}
	}
	share := cmp.Or(c.Session.Spilling().WorkMemory, int(account.Pool.Limit()/operatorShares))
	return memoryGauge{pool: account.Pool, share: share, unused: max(c.share.Taken()-int(c.used), 0)}
}

// affordable returns how much an operator that holds so many bytes may hold in all, for what is free now.
func (g memoryGauge) affordable(held int) int {
	if g.pool == nil {
		return math.MaxInt
	}
	free := int(g.pool.Limit()-g.pool.Used()) + g.unused + held
	return max((free-int(g.pool.Limit()/reserveShares))/2, free/scarceShares, leastWorkMemory)
}

func (g memoryGauge) sortIsFull(bytes int) bool { return bytes > min(g.share, g.affordable(bytes)) }

func (g memoryGauge) tableIsFull(bytes int) bool {
	return bytes/2 > g.share || bytes > g.affordable(bytes)
}

func (c *Context) maySpill() bool { return c.Session.Spilling().Folder != nil }

// sortMustSpill reports whether a sort that holds so many bytes is to take no more.
func (c *Context) sortMustSpill(bytes int) bool {
	g := c.gauge()
	return g.sortIsFull(bytes) && c.maySpill() && (bytes > g.share || c.diskHasRoom())
}

// tableMustSpill is the same for the hash table of a join or a grouping.
func (c *Context) tableMustSpill(bytes int) bool {
	g := c.gauge()
	return g.tableIsFull(bytes) && c.maySpill() && (bytes/2 > g.share || c.diskHasRoom())
}

// diskHasRoom is asked before an operator spills within its share. On a full disk it does better to try for more memory.
func (c *Context) diskHasRoom() bool {
	to := c.Session.Spilling()
	c.diskIsFull = c.diskIsFull || !to.Folder.MakeRoom(to.Holder, 1)
	return !c.diskIsFull
}

func (c *Context) createFile() (*spill.File, error) {
	to := c.Session.Spilling()
	return to.Folder.Create(to.Holder)
}

// giveBack lets other statements have the bytes that an operator has just freed, but for the least that it needs to go on.
func (c *Context) giveBack(freed int) {
	if freed > leastWorkMemory {
		c.share.Shrink(c.Env.Account(), max(c.share.Taken()-freed, int(c.used))+leastWorkMemory)
	}
}

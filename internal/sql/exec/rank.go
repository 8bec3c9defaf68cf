package exec

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"regionfast/internal/sql/types"
)

// A sort does not move rows, and seldom looks at one. It sorts their ranks, each of which has the row's first keys as
// words. With many rows it first splits the ranks as quicksort does, and gives each core a share.

// rankWords is how many keys a rank has words for.
const rankWords = 3

// rank stands for a row in a sort.
type rank struct {
	words  [rankWords]uint64
	number int32 // its place in the input, which also orders equal rows
	exact  int32 // how many of its first words are: see types.Abbreviate
}

// ranking sorts ranks.
type ranking struct {
	keys []SortKey
	rows [][]types.Value // by number; may be nil if all the words are exact
}

// compare orders two rows. They are never equal.
func (r *ranking) compare(a, b *rank) int {
	exact := int(min(a.exact, b.exact))
	for i := range min(exact+1, rankWords) {
		if a.words[i] != b.words[i] {
			return cmp.Compare(a.words[i], b.words[i])
		}
	}
	if exact < len(r.keys) {
		if order := compareKeys(r.keys[exact:], r.rows[a.number][exact:], r.rows[b.number][exact:]); order != 0 {
			return order
		}
	}
	return int(a.number - b.number)
}

// rankRows returns a rank for each row.
func (r *ranking) rankRows(c *Context) ([]rank, error) {
	var skipped [rankWords]int
	for i := range min(len(r.keys), rankWords) {
		skipped[i] = r.sharedBytes(i)
	}
	ranks := make([]rank, len(r.rows))
	tasks := c.tasksFor(len(ranks))
	return ranks, c.inParallel(tasks, func(c *Context, task int) (err error) {
		for i := len(ranks) * task / tasks; i < len(ranks)*(task+1)/tasks && err == nil; i++ {
			ranks[i] = r.rankOf(i, &skipped)
			if int(ranks[i].exact) < len(r.keys) {
				err = c.Env.Interrupted()
			} else {
				err = c.step(0)
			}
		}
		return err
	})
}

// sharedBytes returns how many bytes all the strings of a key begin with.
func (r *ranking) sharedBytes(key int) int {
	shared, begun := "", false
	for _, row := range r.rows {
		if row[key].IsNull() {
			continue
		}
		text := types.SortedText(row[key])
		if !begun {
			const longest = 64
			shared, begun = text[:min(len(text), longest)], true
		}
		for len(text) < len(shared) || text[:len(shared)] != shared {
			shared = shared[:len(shared)-1]
		}
		if shared == "" {
			break
		}
	}
	return len(shared)
}

func (r *ranking) rankOf(number int, skipped *[rankWords]int) rank {
	next := rank{number: int32(number)}
	for i, v := range r.rows[number][:min(len(r.keys), rankWords)] {
		word, exact := types.Abbreviate(v, skipped[i])
		order := r.keys[i].Order
		if order.Descending {
			word = ^word
		}
		exact = v.IsNull() || exact && word != 0 && word != math.MaxUint64 // those two are NULL's
		if v.IsNull() && order.NullsFirst {
			word = 0
		} else if v.IsNull() {
			word = math.MaxUint64
		}
		next.words[i] = word
		if !exact {
			break
		}
		next.exact++
	}
	return next
}

// sort sorts some ranks in place.
func (r *ranking) sort(c *Context, ranks []rank) error {
	shares := [][]rank{ranks}
	if tasks := c.tasksFor(len(ranks)); tasks > 1 {
		if sorted, err := r.isSorted(c, ranks); sorted || err != nil {
			return err
		}
		for range bits.Len(uint(tasks)) {
			halves := make([][]rank, 2*len(shares))
			err := c.inParallel(len(shares), func(c *Context, i int) (err error) {
				halves[2*i], halves[2*i+1], err = r.split(c, shares[i])
				return err
			})
			if err != nil {
				return err
			}
			shares = halves
		}
	}
	return c.inParallel(len(shares), func(c *Context, i int) error { return r.sortShare(c, shares[i]) })
}

// comparer is ranking.compare, with a look now and then at whether to go on.
type comparer struct {
	*ranking
	c     *Context
	spent int
	err   error
}

func (k *comparer) order(a, b rank) int {
	const lookAfter, costOfRows = 256, 32
	k.spent++
	if int(a.exact) < len(k.keys) {
		k.spent += costOfRows
	}
	if k.spent >= lookAfter && k.err == nil {
		k.spent = 0
		k.err = k.c.Env.Interrupted()
	}
	if k.err != nil {
		return 0 // with all rows equal, a sort soon ends
	}
	return k.compare(&a, &b)
}

func (r *ranking) isSorted(c *Context, ranks []rank) (bool, error) {
	k := comparer{ranking: r, c: c}
	sorted := slices.IsSortedFunc(ranks, k.order)
	return sorted, k.err
}

func (r *ranking) sortShare(c *Context, ranks []rank) error {
	k := comparer{ranking: r, c: c}
	slices.SortFunc(ranks, k.order)
	return k.err
}

// split moves about half of some ranks, the lowest, to their front.
func (r *ranking) split(c *Context, ranks []rank) (low, high []rank, _ error) {
	const samples = 63
	sample := make([]rank, min(samples, len(ranks)))
	for i := range sample {
		sample[i] = ranks[i*len(ranks)/len(sample)]
	}
	k := comparer{ranking: r, c: c}
	slices.SortFunc(sample, k.order)
	below := 0
	for i := range ranks {
		if k.order(ranks[i], sample[len(sample)/2]) < 0 {
			ranks[below], ranks[i] = ranks[i], ranks[below]
			below++
		}
	}
	return ranks[:below], ranks[below:], k.err
}

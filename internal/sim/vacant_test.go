package sim

import (
	"errors"
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sim/world"
)

// runIn runs work in a node's process, and returns its error.
func (c *cluster) runIn(n *node, what string, work func() error) (err error) {
	done := false
	n.process.Go(func() {
		err = work()
		done = true
	})
	c.within(patience, what, func() bool { return done })
	return err
}

func TestALockForAVacantKeyIsGivenBackIfItFindsARow(t *testing.T) {
	runScenario(t, idle, func(c *cluster) {
		n, other := c.in(world.USEast)[0], c.in(world.EUWest)[0]
		ctx := t.Context()
		const taken, vacant = base.Key("\x0ftaken"), base.Key("\x0fvacant") // below the keys that histories cover
		insert := other.DB().Begin(kv.Options{})
		txn := n.DB().Begin(kv.Options{})
		runs, inserted := 0, false
		other.process.Go(func() {
			if insert.Do(ctx, []kv.Op{{Kind: kv.Absent, Key: taken}}) == nil {
				insert.Put(taken, []byte{})
			}
		})
		c.pass(second)
		n.process.Go(func() {
			txn.Statement(ctx, func() error {
				runs++
				reads := []kv.Op{{Kind: kv.Get, Key: taken}, {Kind: kv.Get, Key: vacant}}
				if err := txn.Do(ctx, reads); err != nil {
					return err
				}
				var locks []kv.Op
				for _, read := range reads {
					if read.Row == nil {
						locks = append(locks, kv.Op{Kind: kv.Absent, Key: read.Key, OnlyVacant: true})
					}
				}
				inserted = reads[0].Row != nil
				return txn.Do(ctx, locks)
			})
		})
		c.pass(second)
		if err := c.runIn(other, "the insert commits", func() error { return insert.Commit(ctx) }); err != nil {
			c.fail("the insert got %v", err)
		}
		c.pass(2 * second)
		if runs != 2 || !inserted {
			c.fail("the statement ran %d times, and found the row: %v", runs, inserted)
		}
		for _, key := range []base.Key{taken, vacant} {
			err := c.runIn(other, "the lock is answered", func() error {
				probe := other.DB().Begin(kv.Options{})
				defer probe.Rollback()
				return probe.Do(ctx, []kv.Op{{Kind: kv.Lock, Wait: kv.NoWait, Key: key}})
			})
			if errors.Is(err, kv.ErrLocked) != (key == vacant) {
				c.fail("a lock of %q got %v", key, err)
			}
		}
		n.process.Go(txn.Rollback)
	})
}

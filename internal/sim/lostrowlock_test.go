package sim

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/kv/rpc"
	"regionfast/internal/sim/world"
)

// countingOnLocks says what SQL says of a transaction that is sent in pieces and locks rows.
func countingOnLocks(s *session) error {
	s.queueing.CountsOnLocks = true
	return nil
}

func sharingAll(keys ...base.Key) statement {
	return func(s *session) error {
		_, err := s.txn.Share(s.ctx, keys, kv.Wait)
		return err
	}
}

func TestAHolderThatWritesNothingIsToldThatItsRowHasChanged(t *testing.T) {
	lock := doing(kv.Op{Kind: kv.Lock, Key: "a0", Wait: kv.Wait})
	share, shareKey, lockKey := sharingAll("a0"), sharingAll(base.KeyLock("a0")), doing(kv.Op{Kind: kv.Lock, Key: base.KeyLock("a0")})
	remove := func(s *session) error {
		s.put("a0", nil)
		return nil
	}
	for _, test := range []struct {
		name  string
		held  statement
		kills bool
		other []statement
		want  error
	}{
		{"lost and changed", lock, true, []statement{lock, crediting("a0")}, kv.ErrConflict},
		{"lost and taken", lock, true, []statement{lock, pausing(8 * second)}, kv.ErrConflict},
		{"lost and untouched", lock, true, []statement{crediting("a1")}, nil},
		{"kept and waited for", lock, false, []statement{lock, crediting("a0")}, nil},

		{"share lost and changed", share, true, []statement{crediting("a0")}, kv.ErrConflict},
		{"share lost and deleted", share, true, []statement{lock, remove}, kv.ErrConflict},
		{"share lost and taken", share, true, []statement{lock, pausing(8 * second)}, kv.ErrConflict},
		{"share lost and shared", share, true, []statement{share, pausing(8 * second)}, nil},
		{"share kept and waited for", share, false, []statement{lock, crediting("a0")}, nil},
		{"share kept from an addition", share, false, []statement{crediting("a0")}, nil},

		{"key lost and deleted", shareKey, true, []statement{lock, lockKey, remove}, kv.ErrConflict},
		{"key lost and changed", shareKey, true, []statement{lock, lockKey, crediting("a0")}, kv.ErrConflict},
		{"key lost and untouched", shareKey, true, []statement{crediting("a1")}, nil},
		{"key kept and changed", shareKey, false, []statement{crediting("a0")}, nil},
		{"key kept and waited for", shareKey, false, []statement{lock, lockKey, remove}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.mustCommit(setting(10, "a0", "a1"))
				leaseholder := c.pin(world.USWest)
				holder := c.send(c.in(world.USEast)[0], &order{
					prompt: true, limited: true, statements: []statement{test.held, pausing(8 * second), countingOnLocks},
				})
				c.pass(second)
				if test.kills {
					c.kill(leaseholder)
				}
				other := c.send(c.in(world.EUCentral)[0], &order{prompt: true, statements: test.other})
				c.mustEndWith(holder, test.want)
				c.mustEndWith(other, nil)
				c.startAll()
			})
		})
	}
}

// A commit is acknowledged before its leaseholders know the outcome, so the row does not show the change yet.
func TestASharerIsToldOfAChangeThatHasOnlyJustCommitted(t *testing.T) {
	lock := func(key base.Key) statement { return doing(kv.Op{Kind: kv.Lock, Key: key, Wait: kv.Wait}) }
	for _, test := range []struct {
		name  string
		held  base.Key
		other []statement
	}{
		{"a row", "a0", []statement{crediting("a0"), crediting("f0")}},
		{"a key", base.KeyLock("a0"), []statement{lock("a0"), lock(base.KeyLock("a0")), setting(11, "a0", "f0")}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, idle, func(c *cluster) {
				c.mustCommit(setting(10, "a0", "f0"))
				leaseholder := c.pin(world.USWest)
				var other *call
				untilChanged := func(s *session) (err error) {
					for err == nil && (other == nil || !other.done) {
						err = pausing(ms)(s)
					}
					return err
				}
				holder := c.send(c.in(world.USCentral)[0], &order{
					prompt: true, limited: true, statements: []statement{sharingAll(test.held), untilChanged, countingOnLocks},
				})
				c.pass(second)
				c.kill(leaseholder)
				lift := c.dropRequests(func(q *rpc.Request) bool { return q.Kind == rpc.Resolve })
				other = c.send(c.in(world.EUCentral)[0], &order{prompt: true, statements: test.other})
				c.mustEndWith(other, nil)
				c.pass(300 * ms)
				lift()
				c.mustEndWith(holder, kv.ErrConflict)
				c.startAll()
			})
		})
	}
}

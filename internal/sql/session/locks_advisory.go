package session

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/sql/builtin"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func init() {
	for _, args := range [][]*types.Type{of(types.Int8), of(types.Int4, types.Int4)} {
		lock := func(name string, forTxn, wait bool) builtin.Func {
			result := types.Bool
			if wait {
				result = types.Void
			}
			return function(name, builtin.Volatile, result, args, func(s *Session, args []types.Value) (types.Value, error) {
				got, err := s.locks.LockAdvisory(s.advisoryKey(args), forTxn, wait)
				if wait {
					return void, err
				}
				return types.NewBool(got), err
			})
		}
		builtin.Register(
			lock("pg_advisory_lock", false, true), lock("pg_try_advisory_lock", false, false),
			lock("pg_advisory_xact_lock", true, true), lock("pg_try_advisory_xact_lock", true, false),
			function("pg_advisory_unlock", builtin.Volatile, types.Bool, args, (*Session).unlockAdvisory),
		)
		for _, name := range []string{"pg_advisory_lock", "pg_try_advisory_lock", "pg_advisory_xact_lock", "pg_try_advisory_xact_lock", "pg_advisory_unlock"} {
			builtin.Register(builtin.Func{Name: name + "_shared", Args: args, Result: types.Bool,
				Bind: func(*builtin.Func) error { return sqlerr.Unsupported("a shared advisory lock") }})
		}
	}
	builtin.Register(function("pg_advisory_unlock_all", builtin.Volatile, types.Void, nil, func(s *Session, _ []types.Value) (types.Value, error) {
		err := s.cannotRepeat()
		if err == nil {
			err = s.locks.UnlockAll()
		}
		return void, err
	}))
}

func (s *Session) advisoryKey(args []types.Value) base.Key {
	if len(args) == 1 {
		return catalog.AdvisoryKey(s.database, args[0].Int())
	}
	return catalog.AdvisoryKey(s.database, args[0].Int(), args[1].Int())
}

func (s *Session) unlockAdvisory(args []types.Value) (types.Value, error) {
	if err := s.cannotRepeat(); err != nil {
		return types.Null, err
	}
	held, err := s.locks.UnlockAdvisory(s.advisoryKey(args))
	if !held {
		s.warn(sqlerr.Warning, "you don't own a lock of type ExclusiveLock")
	}
	return types.NewBool(held), err
}

func (e lockEnv) Writes() bool { return !e.s.onlyReads() }

// lockHolders implements ordering.Sessions.
type lockHolders struct{ e *Engine }

func (h lockHolders) Reclaim(ctx context.Context, session uint32, token []byte) (bool, error) {
	outcome, err := h.e.signalAnywhere(ctx, Signal{PID: session, Token: token})
	return outcome == Delivered, err
}

func (h lockHolders) Terminate(session uint32) {
	h.e.config.Log.Warn("ending a session that may have lost an advisory lock", "pid", session)
	h.e.Signal(Signal{PID: session, Terminate: true, Superuser: true})
}

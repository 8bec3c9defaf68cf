package session

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/frontend"
	"regionfast/internal/sql/sqlerr"
)

// This file is the sessions that no client has opened, and the work that a node does in the background.

// internalSession returns a session with no client. The caller must end it with closeInternal. It has the built-in
// settings, so work on a table's rows takes sessionFor.
func (e *Engine) internalSession(ctx context.Context, database catalog.ID) *Session {
	s := e.newSession(noClient{})
	s.internal = true
	s.login.loginRole = catalog.OwnerRole
	s.database = database
	s.restoreSettings(settingsOf(s.initial))
	s.env.StatementTime = e.config.WallClock()
	s.env.Context = ctx
	s.presence.ctx = ctx
	return s
}

// closeInternal frees what an internal session holds. A function that it has called may have taken anything.
func (s *Session) closeInternal() {
	s.engine.noteOwnProgress(s, nil)
	s.schema.disownTempSchema()
	s.closeUnlisted()
}

// contain runs work that other nodes would take over, or that this one would take up again after a restart, and turns
// a panic into an error. Otherwise one bug would stop node after node. That holds for a failed assertion too: if it
// is about state that others share, it fails again for one of them.
func (e *Engine) contain(what string, work func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			e.config.Log.Error("panic while "+what, "panic", p, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic while %s: %v", what, p)
		}
	}()
	return work()
}

// contained is contain for work that reports nothing.
func (e *Engine) contained(what string, work func()) {
	_ = e.contain(what, func() error { // it has logged the panic
		work()
		return nil
	})
}

// noClient is the Client of an internal session. It discards everything.
type noClient struct{}

func (noClient) ParseComplete()                      {}
func (noClient) BindComplete()                       {}
func (noClient) CloseComplete()                      {}
func (noClient) ParameterDescription([]uint32)       {}
func (noClient) RowDescription([]frontend.Field)     {}
func (noClient) NoData()                             {}
func (noClient) DataRow([][]byte)                    {}
func (noClient) CommandComplete(string)              {}
func (noClient) EmptyQuery()                         {}
func (noClient) PortalSuspended()                    {}
func (noClient) ParameterStatus(_, _ string)         {}
func (noClient) Notice(string, *sqlerr.Error)        {}
func (noClient) Error(*sqlerr.Error)                 {}
func (noClient) ReadyForQuery(byte)                  {}
func (noClient) CopyOutResponse(bool, int)           {}
func (noClient) CopyData([]byte)                     {}
func (noClient) CopyDone()                           {}
func (noClient) Buffered() int                       { return 0 }
func (noClient) Truncate(int)                        {}
func (noClient) InsertDataRow(int, [][]byte)         {}
func (noClient) Flush() error                        { return nil }
func (noClient) CopyIn(bool, int) (io.Reader, error) { return nil, io.ErrClosedPipe }

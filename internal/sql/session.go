// Package sql runs PostgreSQL's SQL on package kv.
package sql

import (
	"context"
	"errors"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
)

// Config is what an Engine stands on.
type Config struct {
	DB        kv.DB
	Cluster   kv.Cluster
	WallClock func() time.Time
	Node      base.NodeID
	Memory    int64 // the node's budget in bytes; one statement may use a part of it
}

// Engine is one node's SQL layer. It is safe for concurrent use.
type Engine struct{ config Config }

// NewEngine returns an engine, which must be started.
func NewEngine(config Config) *Engine { return &Engine{config} }

// Start returns once the catalog is loaded. Background work ends with ctx.
func (e *Engine) Start(ctx context.Context) error { return nil }

// NewSession opens a session with the parameters of a client's startup message ("user", "database",
// "options", and settings), and tells the client the ParameterStatus values. Errors are *sqlerr.Error.
func (e *Engine) NewSession(ctx context.Context, startup map[string]string, client Client) (*Session, error) {
	return nil, errors.New("not built yet")
}

// Session is one connection's state. Only Cancel may be called concurrently with other methods.
type Session struct{}

// Run answers requests, in order. The caller gathers them up to a Sync, a Query or a Flush (or a bound of
// its own on size), because a transaction that arrives whole commits in one round. The session sends
// errors and ReadyForQuery itself, and after an error skips requests up to the next Sync. The caller
// flushes afterwards. An error from Run ends the connection: a *sqlerr.Error is to be sent as FATAL.
// Cancelling ctx stops the running statement, as when the client has gone.
func (s *Session) Run(ctx context.Context, requests []Request) error { return nil }

// Status returns what ReadyForQuery would say: 'I', 'T' or 'E'.
func (s *Session) Status() byte { return 'I' }

// InTransaction reports whether a transaction is open, even an implicit one that awaits its Sync.
func (s *Session) InTransaction() bool { return false }

// IdleTimeout returns how long the client may now stay silent (idle_in_transaction_session_timeout), or 0.
func (s *Session) IdleTimeout() time.Duration { return 0 }

// ID returns what pg_backend_pid() says, for BackendKeyData.
func (s *Session) ID() uint32 { return 0 }

// Cancel stops the running statement, if there is one.
func (s *Session) Cancel() {}

// Close rolls back the open transaction and frees what the session holds.
func (s *Session) Close() {}

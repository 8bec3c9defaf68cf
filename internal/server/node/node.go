// Package node is one server process: it gives the protocol (package core) a disk, a network and
// clients, and takes it from an empty folder to serving SQL and back to a clean exit.
//
//	empty folder --> waiting --init, or admitted by a seed--> starting --> ready --SIGTERM--> draining
//	existing folder ----------------------------------------------^
//
// A node has three listeners, all bound before anything else happens: --listen for other nodes and for
// operators (calls.go), --sql (sqllistener.go), and --http for health, metrics and the console (http.go).
// How a node comes to be a member is in join.go, and what a member runs in member.go.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/encryption"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/disk/fault"
	"regionfast/internal/disk/raftlog"
	"regionfast/internal/disk/room"
	"regionfast/internal/network/certs"
	"regionfast/internal/network/transport"
	"regionfast/internal/sql/audit"
)

// State is where a node is in its life.
type State string

// The states.
const (
	Waiting  State = "waiting"  // for init, or for a cluster to join
	Starting State = "starting" // a member, but not serving SQL yet
	Ready    State = "ready"
	CutOff   State = "cut off" // it has been ready, and now lacks time or a majority
	Draining State = "draining"
)

// errReplaced ends a run whose folder belongs to a node that has been replaced.
var errReplaced = errors.New("this node has been replaced")

// node is one run of a server.
type node struct {
	cfg      Config
	log      *slog.Logger
	dir      *datadir.Dir
	room     room.Ledger    // of the folder's disk
	commands recentCalls    // of operators
	refusals audit.Refusals // of commands, so that those cannot fill the node's own log
	files    vfs.FS         // through which the log and the rows are read and written
	keyring  *certs.Keyring // nil without --certs
	dialer   transport.Dialer
	self     membership.Member // the region and addresses
	token    uint64            // tells this process from any other at its address
	began    time.Time

	server      *transport.Server
	sqlListener *sqlListener
	logins      logins
	candidate   *candidate
	admitting   chan struct{}          // closed once the node can admit others
	cluster     atomic.Pointer[string] // its id, once the folder has one
	member      atomic.Pointer[member] // nil until the folder's data is open

	// fail ends the run with an error.
	fail context.CancelCauseFunc
}

// Run runs a node until ctx ends, and then drains it and returns nil. Any error is a sentence for the operator.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.check(); err != nil {
		return err
	}
	var keyring *certs.Keyring
	if cfg.Certs != "" {
		var err error
		if keyring, err = certs.LoadNode(cfg.Certs, cfg.Log); err != nil {
			return err
		}
	}
	keys, err := encryption.LoadKeyFile(cfg.EncryptionKey)
	if err != nil {
		return err
	}
	dir, err := datadir.Open(cfg.Data)
	if err != nil {
		return err
	}
	defer dir.Close()
	if id := dir.Identity; id != nil && cfg.Region != "" && cfg.Region != id.Region {
		return fmt.Errorf("the data folder %s is that of a node in region %s, not %s; a node cannot change its region", cfg.Data, id.Region, cfg.Region)
	} else if id != nil {
		cfg.Region = id.Region
	} else if cfg.Region == "" {
		cfg.Region = DefaultRegion
	}
	if name := dir.ForeignFile(); name != "" {
		cfg.Log.Warn("the data folder holds other files; give the node a folder of its own, "+
			"as mending a node empties it",
			"folder", cfg.Data, "file", name)
	}
	ring, rotated, err := dir.Unlock(keys)
	if err != nil {
		return err
	} else if rotated {
		cfg.Log.Info("the data folder has been rotated to the first key of the key file", "file", cfg.EncryptionKey)
	}
	files := raftlog.Padded(fault.Watch(cmp.Or(cfg.disk, vfs.Default), cfg.abortForDisk))
	if ring != nil {
		files = ring.FS(files, raftlog.IsSpare)
	}

	for {
		n := &node{cfg: cfg, log: cfg.Log, dir: dir, files: files, keyring: keyring, token: rand.Uint64(),
			began: time.Now(), admitting: make(chan struct{})}
		err := n.run(ctx)
		if errors.Is(err, errPutBack) {
			cfg.Log.Error("this machine has been put back to a snapshot; the node starts again, as after a reboot")
			continue
		} else if old := (*oldCopyError)(nil); errors.As(err, &old) {
			if err := n.rejoin(old); err != nil {
				return err
			}
			continue
		} else if !errors.Is(err, errReplaced) {
			return err
		}
		// The folder is a copy from before the node was wiped. The same command line must still start it.
		cfg.Log.Warn("this folder's node was replaced by another at this address; joining as a new node", "old_data", dir.NodeDir())
		if len(cfg.Join) == 0 {
			for _, m := range n.member.Load().core.Membership().View().Members {
				cfg.Join = append(cfg.Join, m.Address)
			}
		}
		if err := dir.SetAside(); err != nil {
			return err
		}
	}
}

func (n *node) run(ctx context.Context) error {
	ctx, n.fail = context.WithCancelCause(ctx)
	defer n.fail(nil)
	closeListeners, err := n.listen()
	if err != nil {
		return err
	}
	defer closeListeners()

	fresh := n.dir.Identity == nil
	if fresh {
		if err := n.becomeMember(ctx); err != nil {
			return failure(ctx, err)
		}
	}
	return failure(ctx, n.serve(ctx, fresh))
}

// failure returns why a run ended: nil if it was asked to.
func failure(ctx context.Context, err error) error {
	if err == nil || errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// listen binds the three listeners and starts to answer at them.
func (n *node) listen() (closeAll func(), err error) {
	var listeners []net.Listener
	for _, flag := range [][2]string{{"--sql", n.cfg.SQL}, {"--listen", n.cfg.Listen}, {"--http", n.cfg.HTTP}} {
		l, err := listen(flag[0], flag[1])
		if err != nil {
			for _, l := range listeners {
				l.Close()
			}
			return nil, err
		}
		listeners = append(listeners, l)
	}
	sql := listeners[0]
	peers := listeners[1]
	web := listeners[2]

	n.self = membership.Member{Region: n.cfg.Region, Address: n.cfg.Advertise}
	if n.self.Address == "" {
		n.self.Address = peers.Addr().String()
	}
	n.self.SQLAddress, n.self.HTTPAddress = published(sql, n.self.Address), published(web, n.self.Address)
	if ip := peers.Addr().(*net.TCPAddr).IP; !ip.IsUnspecified() {
		n.dialer.From = ip
	}
	if n.keyring != nil {
		n.dialer.TLS = n.keyring.Client()
	}
	if id := n.dir.Identity; id != nil {
		n.cluster.Store(&id.Cluster)
	}
	n.candidate = newCandidate()

	n.sqlListener = newSQLListener(sql, n.security(false), n.whyNotReady)
	n.server = transport.Serve(peers, n.security(true), n.answer)
	httpServer := n.serveHTTP(web)
	n.log.Info("listening", "version", Version(), "region", n.self.Region, "listen", peers.Addr().String(), "advertise", n.self.Address,
		"sql", sql.Addr().String(), "http", web.Addr().String(), "secure", n.keyring != nil)
	return func() {
		n.sqlListener.shut()
		httpServer.Close()
		n.server.Close()
		web.Close() // the HTTP server closes it only once its goroutine has begun
	}, nil
}

// security returns a listener's TLS settings, or nil without --certs.
func (n *node) security(certificateRequired bool) *tls.Config {
	if n.keyring == nil {
		return nil
	}
	return n.keyring.Server(certificateRequired)
}

// certificateProblem is a clause for the operator once the node's certificate has run out, and otherwise empty. TLS
// checks a certificate only when a connection is made, so nothing else in the node notices.
func (n *node) certificateProblem() string {
	if n.keyring == nil {
		return ""
	}
	expiry := n.keyring.Expiry()
	if !time.Now().After(expiry) {
		return ""
	}
	return fmt.Sprintf("its certificate, or that of its authority, ran out at %s, so nobody can connect to it; "+
		"put new ones in %s", expiry.UTC().Format(time.RFC3339), n.cfg.Certs)
}

func (n *node) state() State {
	switch m := n.member.Load(); {
	case n.cluster.Load() == nil:
		return Waiting
	case m == nil:
		return Starting
	case m.draining.Load():
		return Draining
	case !m.serving.Load():
		return Starting
	case !m.core.Ready():
		return CutOff
	}
	return Ready
}

// admits reports whether the node can admit others, which a new cluster needs before it serves SQL.
func (n *node) admits() bool {
	select {
	case <-n.admitting:
		m := n.member.Load()
		return !m.draining.Load() && m.core.Ready()
	default:
		return false
	}
}

// whyNotReady is a sentence for whoever is turned away.
func (n *node) whyNotReady() string {
	state := n.state()
	if state == Waiting {
		return "the node is waiting for 'regionfast init', or for a cluster to join"
	}
	if state == Ready && n.member.Load().core.Health().Report().Sick {
		return "the node is sick: " + n.member.Load().core.Health().Report().Reasons()
	}
	if m := n.member.Load(); m != nil && state != Draining {
		if status := m.core.Clock().Status(); status.Problem != "" {
			return fmt.Sprintf("the node is %s: %s", state, status.Problem)
		} else if why := m.unformed.Load(); state == Starting && why != nil {
			return fmt.Sprintf("the node is starting: %v", *why)
		} else if state == Starting && status.Ready {
			return "the node is starting: it waits for the first ranges to have a leaseholder; see 'regionfast status'"
		}
	}
	return fmt.Sprintf("the node is %s", state)
}

// sleep waits for d, and returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

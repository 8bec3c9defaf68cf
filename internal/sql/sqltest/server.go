package sqltest

import (
	"context"
	"net"
	"os"
	"time"

	"regionfast/internal/kv/memkv"
	"regionfast/internal/sql/exec"
	"regionfast/internal/sql/pgwire"
	"regionfast/internal/sql/session"
	"regionfast/internal/sql/spill"
)

// Server is the SQL layer alone, over a store in memory, listening on loopback.
type Server struct {
	Address string
	Spilled *spill.Folder // or nil
	wire    *pgwire.Server
	cancel  context.CancelFunc
}

// StartServer starts a server on a free port. Several over one store are like the nodes of a cluster.
func StartServer(store *memkv.DB) (*Server, error) { return StartSpillingServer(store, 0) }

// StartSpillingServer is StartServer for one whose operators spill beyond so many bytes, unless that is 0.
func StartSpillingServer(store *memkv.DB, workMemory int) (*Server, error) {
	return startServer(store, workMemory, false)
}

func startServer(store *memkv.DB, workMemory int, leastLoads bool) (*Server, error) {
	config := session.Config{DB: store, Cluster: store, WallClock: time.Now, Node: 1, Memory: 512 << 20, LeastLoads: leastLoads}
	if workMemory > 0 {
		folder := &spill.Folder{Path: os.TempDir(), Room: func() int64 { return 256 << 20 }}
		config.Spilling = exec.Spilling{Folder: folder, WorkMemory: workMemory}
	}
	config.Spilling.TaskRows = store.PieceKeys()
	engine := session.NewEngine(config)
	ctx, cancel := context.WithCancel(context.Background())
	err := engine.Start(ctx)
	var listener net.Listener
	if err == nil {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil {
		cancel()
		return nil, err
	}
	s := &Server{Address: listener.Addr().String(), wire: pgwire.NewServer(engine, pgwire.Config{}), cancel: cancel}
	s.Spilled = config.Spilling.Folder
	go s.wire.Serve(listener)
	return s, nil
}

// URL says how to connect as a user.
func (s *Server) URL(user string) string {
	return "postgres://" + user + "@" + s.Address + "/regionfast?sslmode=disable"
}

// Stop shuts the server down.
func (s *Server) Stop() {
	s.wire.Shutdown(context.Background())
	s.cancel()
}

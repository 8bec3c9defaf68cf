// Package feed is the change feed, in the form of PostgreSQL's logical replication: slots, and the pgoutput protocol.
//
//	kv.Cluster.Changes --> decode.go --> pgoutput.go --> stream.go --> the consumer
//	  keys and rows         tables and      messages       pace, and the consumer's
//	  in commit order       values                         confirmed position --> slot.go
//
// There is no write-ahead log of the whole cluster, so a log sequence number (LSN) is a timestamp. All that committed
// in one kv.ChangeTick is one transaction of the feed, and its LSN is the end of that tick. Any node can therefore
// go on from any LSN, and produces the very same messages. A slot is a hold on history (package retention), with
// the position that its consumer has confirmed, and a little of what it has sent: see history.go and lsn.go.
//
// A transaction does nothing for the feed, unless it writes in several steps or commits in a group: see steps.go.
// Parsing the commands of a replication connection is in command.go, and running them is package session's job.
package feed

import (
	"log/slog"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/spill"
	"regionfast/internal/sql/types"
)

// Source is the cluster, as feeds need it.
type Source struct {
	DB        kv.DB
	Cluster   kv.Cluster
	WallClock func() time.Time
	LargePage *LargePage
	Issued    *IssuedLSNs
	Memos     Memos // or nil
	Log       *slog.Logger
	// The rows of a load are sorted in Spill, which may be nil, with RunBytes of them in memory: see loadorder.go.
	Spill    *spill.Folder
	RunBytes int
}

// LargePage is the memory that a node lends to one feed at a time, if that is far behind.
type LargePage struct {
	Bytes int
	lent  sync.Mutex
}

// FormatLSN spells a timestamp as PostgreSQL spells an LSN.
func FormatLSN(t base.Timestamp) string { return types.LSN.Format(nil, types.NewInt(int64(t))) }

// ParseLSN reads what FormatLSN has written.
func ParseLSN(text string) (base.Timestamp, error) {
	v, err := types.LSN.Parse(nil, text)
	return base.Timestamp(v.Int()), err
}

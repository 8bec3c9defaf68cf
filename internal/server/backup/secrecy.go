package backup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

var errWouldBePlain = errors.New("this cluster is encrypted at rest, and that place would have its rows in the " +
	"clear; give --encryption-key with an encrypted or a new place, or --unencrypted if that is what you want")

// checkSecret fails if a plain place would get the rows of an encrypted cluster, unless the operator wants that.
// The question is opAnyEncrypted, or opEncrypted for a caller that cannot wait for nodes which may have died.
func (a *Archive) checkSecret(ctx context.Context, ask asker, question op, o Options) error {
	if a.ring != nil || o.Unencrypted {
		return nil
	}
	reply, err := ask(ctx, message{op: question})
	if err == nil && reply.yes {
		return errWouldBePlain
	}
	return err
}

// othersPatience is how long a node waits for the others to say whether they are encrypted. It is many round trips, and
// less than the command waits before it turns to another node.
const othersPatience = 2 * time.Second

// anyEncrypted reports whether the folder of this node is encrypted, or that of another which answers. One that does
// not must not prevent a backup.
func (s *Server) anyEncrypted(ctx context.Context) bool {
	if s.Encrypted {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, othersPatience)
	defer cancel()
	addresses := s.liveNodes()
	answers := make([]bool, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() {
			other := &Client{dialer: s.Dialer, address: address}
			defer other.Close()
			answers[i] = other.try(ctx, message{op: opEncrypted}).yes
		})
	}
	asking.Wait()
	return slices.Contains(answers, true)
}

package ordering

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/sleep"
	"regionfast/internal/kv"
	"regionfast/internal/kv/row"
	"regionfast/internal/sql/catalog"
)

// This file is a node's list of the tokens that its sessions hold. From that it answers those who have found one, and
// it ends a session whose token is gone, without waiting for that one's next statement.

const (
	// askWithin is a few of the longest trips. It bounds a question about a token, and the wait to get its lock back.
	askWithin = time.Second
	// watchEvery is how often a node reads its sessions' tokens.
	watchEvery = time.Second
	// A node that cannot read them, for blindRounds rounds of blindRound each, has waited longer than a failover takes.
	// It is most likely cut off, and then others have taken it for dead. A pause of the process spoils only one round.
	blindRounds, blindRound = 2, 5 * time.Second
)

// Sessions is those of the whole cluster, by their process ids.
type Sessions interface {
	// Muster returns what Node.Answer does on all the nodes that can be reached.
	Muster(context.Context, Muster) []string
	// Reclaim calls Node.Reclaim where a session is. It reports false if no live node has that session.
	Reclaim(ctx context.Context, session uint32, token []byte) (bool, error)
	// Terminate ends the connection of one of this node's.
	Terminate(session uint32)
}

// The columns of a token's row.
const randomColumn, sessionColumn = 1, 2

// heldToken is what a node knows of a token. heldTokens.mu guards the fields that change.
type heldToken struct {
	key     base.Key // of the lock
	session uint32

	watched    bool               // its row has been written, and is to stay
	stopRelock context.CancelFunc // not nil while the lock is being asked for again
	relocked   kv.FullTxn         // that has got the lock back, or nil
}

type heldTokens struct {
	mu    sync.Mutex
	byRow map[string]*heldToken
}

// newToken returns the row of a token, which counts as held until forgetToken.
func (n *Node) newToken(key base.Key, session uint32) []byte {
	token := row.Append(nil, row.Field{Column: randomColumn, Kind: row.Opaque, Bytes: []byte(rand.Text())})
	id := binary.BigEndian.AppendUint32(nil, session)
	token = row.Append(token, row.Field{Column: sessionColumn, Kind: row.Opaque, Bytes: id})
	n.tokens.mu.Lock()
	defer n.tokens.mu.Unlock()
	if n.tokens.byRow == nil {
		n.tokens.byRow = map[string]*heldToken{}
	}
	n.tokens.byRow[string(token)] = &heldToken{key: key, session: session}
	return token
}

func (n *Node) setWatched(token []byte, watched bool) {
	n.tokens.mu.Lock()
	defer n.tokens.mu.Unlock()
	n.tokens.byRow[string(token)].watched = watched
}

// forgetToken may be called twice.
func (n *Node) forgetToken(token []byte) {
	n.tokens.mu.Lock()
	defer n.tokens.mu.Unlock()
	held := n.tokens.byRow[string(token)]
	delete(n.tokens.byRow, string(token))
	if held != nil && held.stopRelock != nil {
		held.stopRelock()
	}
	if held != nil && held.relocked != nil {
		held.relocked.Rollback()
	}
}

// mayBeHeld reports false if the session that wrote a token has given it up, or its node is not live.
func (n *Node) mayBeHeld(ctx context.Context, token []byte) bool {
	id := row.Find(token, sessionColumn).Bytes
	if len(id) != 4 { // it is from before an upgrade
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	held, err := n.sessions.Reclaim(ctx, binary.BigEndian.Uint32(id), token)
	return held || err != nil
}

// Reclaim reports whether one of the node's sessions holds a token. The asker has its lock, which must have been lost.
// So the node takes that again, in order that others wait in its queue, where the search for deadlocks sees them.
func (n *Node) Reclaim(token []byte) bool {
	n.tokens.mu.Lock()
	defer n.tokens.mu.Unlock()
	held := n.tokens.byRow[string(token)]
	if held != nil && held.watched && held.stopRelock == nil {
		var ctx context.Context
		ctx, held.stopRelock = context.WithTimeout(n.life(), askWithin)
		go n.relock(ctx, string(token), held)
	}
	return held != nil
}

func (n *Node) relock(ctx context.Context, token string, held *heldToken) {
	txn := n.db.Begin(kv.Options{Session: held.session})
	err := txn.Do(ctx, []kv.Op{{Kind: kv.Lock, Key: held.key}}) // after a failure, the next asker has it tried again
	n.tokens.mu.Lock()
	defer n.tokens.mu.Unlock()
	held.stopRelock()
	held.stopRelock = nil
	if err == nil && n.tokens.byRow[token] == held {
		txn, held.relocked = held.relocked, txn
	}
	if txn != nil {
		txn.Rollback()
	}
}

// WatchTokens ends the sessions that have lost their locks, or may have, until ctx ends.
func (n *Node) WatchTokens(ctx context.Context) {
	for blind := 0; sleep.For(ctx, watchEvery) == nil; {
		round, cancel := context.WithTimeout(ctx, blindRound)
		missing, err := n.missingTokens(round)
		if err == nil || errors.Is(err, kv.ErrOverloaded) {
			blind = 0
		} else {
			<-round.Done()
			blind++
		}
		cancel()
		if err == nil || blind >= blindRounds {
			n.terminateHolders(missing)
		}
	}
}

// missingTokens returns the watched tokens that it has not seen in their rows, which after an error is all of them.
func (n *Node) missingTokens(ctx context.Context) (missing []string, _ error) {
	var tokens []string
	var ops []kv.Op
	n.tokens.mu.Lock()
	for token, held := range n.tokens.byRow {
		if held.watched {
			tokens = append(tokens, token)
			ops = append(ops, kv.Op{Kind: kv.Get, Key: catalog.TokenKey(held.key)})
		}
	}
	n.tokens.mu.Unlock()
	if tokens == nil {
		return nil, nil
	}
	txn := n.db.Begin(kv.Options{})
	defer txn.Rollback()
	if err := txn.Do(ctx, ops); err != nil {
		return tokens, err
	}
	for i, token := range tokens {
		if !bytes.Equal(ops[i].Row, []byte(token)) {
			missing = append(missing, token)
		}
	}
	return missing, nil
}

func (n *Node) terminateHolders(tokens []string) {
	for _, token := range tokens {
		n.tokens.mu.Lock()
		held := n.tokens.byRow[token]
		isWatched := held != nil && held.watched // or else it has been unlocked since it was read
		n.tokens.mu.Unlock()
		if isWatched {
			n.sessions.Terminate(held.session)
		}
	}
}

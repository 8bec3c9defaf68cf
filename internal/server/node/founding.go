package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"regionfast/internal/cluster/membership"
	"regionfast/internal/disk/syncstamp"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
)

// This file decides whether a node with an empty folder may found a cluster. Such a node may as well be a member that
// has lost its disk, and a second cluster at its address would give that member's clients an empty database.

const (
	// initWait is how long 'regionfast init' waits for most of --join, in case all were started together.
	initWait = 10 * time.Second
	// peerWait is long enough for a running member to dial a lost one again, across the longest round trips.
	peerWait = transport.MaxRedial + 750*time.Millisecond
)

type initCall struct {
	admin.InitRequest
	ctx     context.Context // ends when the operator hangs up
	outcome chan initOutcome
}

type initOutcome struct {
	admin.Initialised
	err error
}

// initialise answers "regionfast init".
func (n *node) initialise(ctx context.Context, request admin.InitRequest) (admin.Initialised, error) {
	if n.cluster.Load() == nil {
		call := initCall{InitRequest: request, ctx: ctx, outcome: make(chan initOutcome, 1)}
		select {
		case n.candidate.inits <- call:
			outcome := <-call.outcome
			if outcome.err == nil {
				outcome.err = n.awaitServing(ctx)
			}
			return outcome.Initialised, outcome.err
		case <-n.candidate.decided:
		case <-ctx.Done():
		}
	}
	if id := n.cluster.Load(); id != nil {
		return admin.Initialised{}, fmt.Errorf("the cluster is already initialised (its id is %s); nothing was changed", *id)
	}
	return admin.Initialised{}, errors.New("the node is stopping")
}

// foundByItself makes a one-node database of a node that has no --join, unless a member has been in its place.
func (n *node) foundByItself(ctx context.Context) error {
	if sign := n.formerMember(ctx); sign != "" {
		return fmt.Errorf("the data folder is empty, but %s, so this node founds no cluster. To rejoin that one, give "+
			"--join with the addresses of some of its nodes", sign)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return n.found(n.countRegions(ctx))
}

// formerMember says what shows that this node stands where a member of a larger cluster did, or returns "". It is for
// a node that has no other address in --join to ask.
func (n *node) formerMember(ctx context.Context) string {
	if n.dir.HasSetAside() {
		return fmt.Sprintf("%s holds the data of a cluster's former member", n.cfg.Data)
	}
	memos, _ := syncstamp.OpenMemos(n.cfg.PeersDir, "", n.dir.Path) // findSeeds warns of an error
	if files := append(syncstamp.LeftByMembers(n.cfg.SyncStampDir, n.dir.Path), memos.ListsOfOthers()...); len(files) > 0 {
		return fmt.Sprintf("%s has held a member of a larger cluster (if that is gone for good, remove %s)",
			n.cfg.Data, strings.Join(files, " "))
	}
	if n.self.Address != DefaultListen { // only this machine can dial that, and the pages tell of its members
		sleep(ctx, peerWait-time.Since(n.began))
	}
	return n.diallingPeer()
}

// diallingPeer names a running member of some cluster that takes this address for a member's, or returns "".
func (n *node) diallingPeer() string {
	if call, ok := n.server.LastUnansweredPeer(); ok && time.Since(call.At) < 2*peerWait {
		return fmt.Sprintf("%s dials this address as that of node %d of cluster %s", call.From, call.To, call.Cluster)
	}
	return ""
}

// awaitClearToFound waits until most of --join has said that it is in no cluster. It returns the addresses that have
// not answered.
func (n *node) awaitClearToFound(ctx context.Context, request admin.InitRequest) (unreached []string, err error) {
	for began := time.Now(); ; sleep(ctx, maxRetry) {
		poll, err := n.claimSeeds(ctx)
		if err != nil {
			return nil, err
		}
		unreached = slices.Sorted(maps.Keys(poll.failures))
		if request.Alone {
			return unreached, nil
		}
		sign := n.diallingPeer()
		if poll.others == 0 && len(unreached) == 0 {
			sign = n.formerMember(ctx)
		}
		if sign != "" {
			return nil, fmt.Errorf("%s; nothing was changed. To rejoin that cluster, name some of its running nodes "+
				"in --join. To found a new one all the same, give --alone", sign)
		}
		answered := poll.others
		if poll.hasSelf {
			answered++
		}
		if answered > len(unreached) || len(unreached) == 0 {
			return unreached, ctx.Err()
		}
		if time.Since(began) > initWait {
			return nil, fmt.Errorf("%s in --join did not answer (%v), and may be in a cluster already; nothing was "+
				"changed. Start them, or fix the network or the certificates, and try again. If you are sure that there "+
				"is no cluster yet, give --alone", strings.Join(unreached, ", "), poll.failures[unreached[0]])
		}
	}
}

// seedPoll is the outcome of asking every address in --join.
type seedPoll struct {
	others   int              // how many other nodes answered
	hasSelf  bool             // --join names this node too
	failures map[string]error // why each of the remaining addresses gave no answer
}

// claimSeeds tells the seeds that this node is about to found a cluster, and fails if one is in a cluster already, or
// about to be.
func (n *node) claimSeeds(ctx context.Context) (seedPoll, error) {
	own := claim{n.token, n.self.Address}
	rival := n.candidate.grant(own)
	request := probeRequest{Claim: &own}
	if rival != "" {
		request.Claim = nil
	}
	replies, failures := n.probeSeeds(ctx, request)
	delete(failures, n.self.Address) // behind NAT, a node may be unable to reach its own address
	tokens := map[uint64]bool{}      // one node may have two names
	for _, seed := range slices.Sorted(maps.Keys(replies)) {
		reply := replies[seed]
		n.candidate.noteWaiter(waiter{reply.Region, seed})
		if reply.Cluster != "" {
			return seedPoll{}, fmt.Errorf("the cluster is already initialised (%s is in cluster %s), and this node will "+
				"join it; nothing was changed", seed, reply.Cluster)
		}
		if reply.Rival != "" {
			rival = reply.Rival
		}
		tokens[reply.Token] = true
	}
	if rival != "" {
		return seedPoll{}, fmt.Errorf("the cluster is already being initialised at %s; nothing was changed", rival)
	}
	hasSelf := tokens[n.token] || slices.Contains(n.cfg.Join, n.self.Address)
	delete(tokens, n.token)
	return seedPoll{others: len(tokens), hasSelf: hasSelf, failures: failures}, ctx.Err()
}

// found makes the node the first of a cluster, whose nodes wait in so many regions.
func (n *node) found(regions int) error {
	a := admission{Cluster: fmt.Sprintf("%016x", rand.Uint64()), Self: membership.Founder(n.self)}
	a.Members = []membership.Member{a.Self}
	n.log.Info("founding a cluster", "cluster", a.Cluster)
	return n.adopt(a, regions)
}

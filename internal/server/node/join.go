package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"regionfast/internal/cluster/fork"
	"regionfast/internal/cluster/membership"
	"regionfast/internal/disk/datadir"
	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
)

// Calls between nodes, each with its request and reply.
const (
	probeMethod    = "probe"    // probeRequest: probeReply
	joinMethod     = "join"     // membership.Applicant: admission
	timelineMethod = "timeline" // timelineNews: fork.Account
	vitalsMethod   = "vitals"   // admin.StatusRequest: admin.Vitals
)

const (
	probeTimeout = 3 * time.Second
	probeHold    = 10 * time.Second // so 1,000 waiting nodes cost a seed 100 calls a second
	joinTimeout  = 15 * time.Second
	minRetry     = 50 * time.Millisecond
	maxRetry     = 500 * time.Millisecond
	claimFor     = 3 * probeTimeout // outlasts the init that made the claim
)

type probeRequest struct {
	// Hold asks for the reply to be held back until the node can admit others, or for probeHold.
	Hold bool
	// Claim says that the caller is about to found a cluster.
	Claim *claim
	// Region and Waits are the caller's region and address, if it waits to join.
	Region, Waits string
	// Census asks for the nodes that wait to join through this one.
	Census bool
	// Cluster is the caller's, if it wants to know the members, and Digest that of those it knows.
	Cluster string
	Digest  uint64
	// Address is the caller's, if it wants to know whether a member has ever had that.
	Address string
}

type probeReply struct {
	Token     uint64
	Cluster   string // empty while it has none
	Region    string
	Admitting bool
	Rival     string // the address of another node whose claim it has granted
	// KnowsAddress says that the caller's address is, or was, that of a member of Cluster.
	KnowsAddress bool
	// Opening says that it has yet to read its folder, and so knows no address.
	Opening bool
	// Waiters answers Census.
	Waiters []waiter `json:",omitempty"`

	// HasMembers says that the caller was told the members. They are left out if it knows the same.
	HasMembers bool
	Members    []membership.Member
	Account    fork.Account // with the members, which are of no use to another history
}

type claim struct {
	Token   uint64
	Address string
}

type admission struct {
	Cluster   string
	Self      membership.Member
	Members   []membership.Member
	Timelines fork.Timelines
}

// candidate is the state of a node that is not yet a member.
type candidate struct {
	inits    chan initCall
	founders chan string // addresses learned from claims, which may be in nobody's --join
	decided  chan struct{}

	mu        sync.Mutex
	claim     claim
	claimedAt time.Time
	waiters   map[waiter]time.Time // and when each was last heard
}

func newCandidate() *candidate {
	return &candidate{inits: make(chan initCall), founders: make(chan string, 8), decided: make(chan struct{}), waiters: map[waiter]time.Time{}}
}

// grant lets one node at a time found a cluster, so that of two inits that share a seed at most one succeeds.
func (c *candidate) grant(to claim) (rival string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.claim.Token != to.Token && time.Since(c.claimedAt) < claimFor {
		return c.claim.Address
	}
	c.claim = to
	c.claimedAt = time.Now()
	select {
	case c.founders <- to.Address:
	default:
	}
	return ""
}

func (n *node) probed(ctx context.Context, r probeRequest) (probeReply, error) {
	reply := probeReply{Token: n.token, Region: n.self.Region}
	if n.cluster.Load() == nil {
		n.candidate.noteWaiter(waiter{r.Region, r.Waits})
	}
	if r.Census {
		reply.Waiters = n.candidate.stillWaiting()
	}
	if r.Claim != nil {
		reply.Rival = n.candidate.grant(*r.Claim)
	}
	if r.Hold {
		select {
		case <-n.admitting:
		case <-time.After(probeHold):
		case <-ctx.Done():
		}
	}
	reply.Admitting = n.admits()
	if id := n.cluster.Load(); id != nil {
		reply.Cluster = *id
		n.tellMembers(r, &reply)
		m := n.member.Load()
		reply.Opening = m == nil
		reply.KnowsAddress = m != nil && m.knows(r.Address)
	}
	return reply, nil
}

func (n *node) probe(ctx context.Context, address string, r probeRequest) (reply probeReply, err error) {
	timeout := probeTimeout
	if r.Hold {
		timeout += probeHold
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return reply, n.dialer.Call(ctx, address, probeMethod, r, &reply)
}

// probeSeeds asks every --join address at once. For each it returns either the reply, or why there is none.
func (n *node) probeSeeds(ctx context.Context, r probeRequest) (map[string]probeReply, map[string]error) {
	var (
		mu sync.Mutex
		wg sync.WaitGroup
	)
	replies := map[string]probeReply{}
	failures := map[string]error{}
	for _, seed := range n.distinctSeeds() {
		wg.Go(func() {
			reply, err := n.probe(ctx, seed, r)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures[seed] = err
				return
			}
			replies[seed] = reply
		})
	}
	wg.Wait()
	return replies, failures
}

func (n *node) distinctSeeds() []string {
	return slices.Compact(slices.Sorted(slices.Values(n.cfg.Join)))
}

// becomeMember gives an empty folder its identity, by founding a cluster or joining one. Its one loop
// takes both decisions, so a node cannot do both.
func (n *node) becomeMember(ctx context.Context) error {
	defer close(n.candidate.decided)
	if n.cfg.foundsByItself() {
		return n.foundByItself(ctx)
	}
	n.log.Info("waiting for 'regionfast init', or for a cluster to join", "join", n.cfg.Join)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	open := make(chan string)
	seeds := n.distinctSeeds()
	for _, seed := range seeds {
		go n.watchSeed(ctx, seed, open)
	}
	if n.dir.HasSetAside() {
		go n.adviseOnHiddenFolder(ctx)
	}
	var complaint complaint
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case founder := <-n.candidate.founders:
			if !slices.Contains(seeds, founder) {
				seeds = append(seeds, founder)
				go n.watchSeed(ctx, founder, open)
			}
		case call := <-n.candidate.inits:
			unreached, err := n.awaitClearToFound(call.ctx, call.InitRequest)
			if err != nil {
				call.outcome <- initOutcome{err: err}
				continue
			}
			if err := n.found(n.countRegions(ctx)); err != nil {
				call.outcome <- initOutcome{err: err}
				return err
			}
			call.outcome <- initOutcome{Initialised: admin.Initialised{Cluster: n.dir.Identity.Cluster, Unreached: unreached}}
			return nil
		case seed := <-open:
			var a admission
			callCtx, cancel := context.WithTimeout(ctx, joinTimeout)
			err := n.dialer.Call(callCtx, seed, joinMethod, membership.Applicant{Token: n.token, Member: n.self}, &a)
			cancel()
			if err == nil {
				n.log.Info("joined a cluster", "cluster", a.Cluster, "node", a.Self.ID, "through", seed)
				return n.adopt(a, 0)
			}
			if ctx.Err() == nil && complaint.due() {
				n.log.Warn("could not join; trying again", "through", seed, "why", err)
			}
		}
	}
}

// watchSeed sends the seed's address to open whenever it is able to admit this node.
func (n *node) watchSeed(ctx context.Context, seed string, open chan<- string) {
	complaint := complaint{last: time.Now()} // nodes that are started together need a moment
	for delay := minRetry; ctx.Err() == nil; delay = min(2*delay, maxRetry) {
		began := time.Now()
		request := probeRequest{Hold: seed != n.self.Address, Region: n.self.Region, Waits: n.self.Address}
		reply, err := n.probe(ctx, seed, request)
		switch {
		case err == nil && reply.Token == n.token:
			return
		case err == nil && reply.Admitting:
			select {
			case open <- seed:
			case <-ctx.Done():
			}
		case transport.ReasonOf(err) == transport.Incompatible:
			n.fail(fmt.Errorf("cannot join through %s: %w", seed, err))
		case err != nil && ctx.Err() == nil && complaint.due():
			n.log.Warn("cannot reach an address in --join", "address", seed, "why", err)
		}
		sleep(ctx, delay-time.Since(began))
	}
}

// hiddenFolderAdvice is for a node that waits to join with the disk of one that has been replaced. Its machine may once
// have started without that disk, and the folder of the stand-in that joined then may have commits that few others have.
const hiddenFolderAdvice = "this disk is that of a node that has been replaced. If it was mounted over the folder of " +
	"the node that replaced it, and the cluster cannot spare that one, unmount it and start this node again from that " +
	"folder. Mount it once 'regionfast status' says 0 degraded"

// adviseOnHiddenFolder says that until the node has joined.
func (n *node) adviseOnHiddenFolder(ctx context.Context) {
	for complaint := (complaint{last: time.Now(), count: 2}); sleep(ctx, time.Second); {
		if complaint.due() {
			n.log.Warn("not admitted yet", "why", hiddenFolderAdvice)
		}
	}
}

// complaint keeps a retry loop from filling the log.
type complaint struct {
	last  time.Time
	count int
}

func (c *complaint) due() bool {
	if time.Since(c.last) < time.Second<<min(c.count+1, 6) {
		return false
	}
	c.last = time.Now()
	c.count = c.count + 1
	return true
}

// adopt gives the folder its identity. regions is zero but for a founder.
func (n *node) adopt(a admission, regions int) error {
	id := datadir.Identity{
		Cluster: a.Cluster, Node: a.Self.ID, Region: a.Self.Region, Regions: regions, Members: a.Members,
		Timelines: a.Timelines, Unasked: n.cfg.foundsByItself(),
	}
	if err := n.dir.Save(id); err != nil {
		return fmt.Errorf("cannot write to the data folder: %w", err)
	}
	n.cluster.Store(&a.Cluster)
	return nil
}

// admit answers an applicant.
func (n *node) admit(ctx context.Context, a membership.Applicant) (admission, error) {
	m := n.member.Load()
	if m != nil { // one that missed its answer is a member, and a cold start may be waiting for it
		view := m.core.Membership().View()
		if self, ok := view.Admitted(a); ok {
			return n.admissionOf(ctx, self, view.Members)
		}
	}
	if !n.admits() {
		return admission{}, n.notYet()
	}
	if err := n.checkAddress(ctx, a); err != nil {
		return admission{}, err
	}
	m.syncStamp.NotePeers()
	app := application{Applicant: a, ctx: ctx, outcome: make(chan applicationOutcome, 1)}
	select {
	case m.applications <- app:
	case <-ctx.Done():
		return admission{}, ctx.Err()
	}
	select {
	case o := <-app.outcome:
		if o.err != nil {
			return admission{}, o.err
		}
		return n.admissionOf(ctx, o.self, o.all)
	case <-ctx.Done():
		return admission{}, ctx.Err()
	}
}

func (n *node) admissionOf(ctx context.Context, self membership.Member, all []membership.Member) (admission, error) {
	m := n.member.Load()
	m.savePeerList(ctx)
	timelines, err := m.core.Inheritance(ctx)
	if err != nil {
		return admission{}, transport.Refuse(transport.NotYet, "%v", err)
	}
	return admission{Cluster: *n.cluster.Load(), Self: self, Members: all, Timelines: timelines}, nil
}

// checkAddress sees that it is the applicant who answers at its address, since whoever else has that is to be removed.
func (n *node) checkAddress(ctx context.Context, a membership.Applicant) error {
	switch reply, err := n.probe(ctx, a.Member.Address, probeRequest{}); {
	case err != nil:
		return transport.Refuse(transport.NotYet, "the cluster cannot reach this node at %s; check --advertise (%v)",
			a.Member.Address, err)
	case reply.Token != a.Token:
		return transport.Refuse(transport.NotYet, "another node answers at %s; check --advertise", a.Member.Address)
	}
	return nil
}

// maxApplicants is how many are admitted by one transaction. More wait for the next.
const maxApplicants = 1024

type application struct {
	membership.Applicant
	ctx     context.Context // ends when the applicant hangs up
	outcome chan applicationOutcome
}

type applicationOutcome struct {
	self membership.Member
	all  []membership.Member
	err  error
}

// admitInBatches admits all who applied during one transaction with the next, so that a thousand
// nodes take a few transactions rather than a thousand.
func (m *member) admitInBatches(ctx context.Context) {
	for {
		var batch []application
		select {
		case a := <-m.applications:
			batch = append(batch, a)
		case <-ctx.Done():
			return
		}
		for range len(m.applications) {
			batch = append(batch, <-m.applications)
		}
		// One that would replace a member may have to wait, and must not keep the others waiting.
		var newcomers, successors []application
		for _, a := range batch {
			if m.core.Membership().View().Occupied(a.Member.Address) {
				successors = append(successors, a)
			} else {
				newcomers = append(newcomers, a)
			}
		}
		m.admitTogether(ctx, newcomers...)
		for _, a := range successors {
			m.admitTogether(ctx, a)
		}
	}
}

// admitTogether answers some applications with one transaction.
func (m *member) admitTogether(ctx context.Context, batch ...application) {
	batch = slices.DeleteFunc(batch, func(a application) bool { return a.ctx.Err() != nil })
	if len(batch) == 0 {
		return
	}
	applicants := make([]membership.Applicant, len(batch))
	for i, a := range batch {
		applicants[i] = a.Applicant
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if len(batch) == 1 { // it may hang up to start from its own disk after all
		defer context.AfterFunc(batch[0].ctx, cancel)()
	}
	admitted, all, err := m.steward().Admit(ctx, applicants...)
	for i, a := range batch {
		if err != nil {
			a.outcome <- applicationOutcome{err: transport.Refuse(transport.NotYet, "%v", err)}
			continue
		}
		m.log.Info("admitted a node", "id", admitted[i].ID, "region", admitted[i].Region, "address", admitted[i].Address)
		a.outcome <- applicationOutcome{self: admitted[i], all: all}
	}
}

// Package admin is how operators see and steer a cluster: the calls that a node answers, and the
// reasoning behind the answers, such as what the cluster would survive and whether a node can be spared.
//
// Any node answers for the whole cluster from what it has heard by gossip, with no transaction, so the
// commands still work when ranges do not. The reasoning is pure functions of that hearsay. What takes
// a voter away does need a transaction, and a Steward carries it out.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/cluster/upgrade"
	"regionfast/internal/network/transport"
	"regionfast/internal/sql/catalog"
)

// DefaultAddress is where a node listens, and where commands look for one, unless told otherwise.
const DefaultAddress = "127.0.0.1:7400"

// The methods, each with its request and reply.
const (
	InitMethod         = "init"     // InitRequest: Initialised
	StatusMethod       = "status"   // StatusRequest: Report
	DrainMethod        = "drain"    // DrainRequest: nothing
	DecommissionMethod = "retire"   // DecommissionRequest: Progress
	AcceptMethod       = "accept"   // a region's name: nothing
	RecoverMethod      = "recover"  // nothing: nothing
	LoginMethod        = "login"    // nothing: the URL that logs a browser in
	AnnounceMethod     = "announce" // Announcement: nothing

	UpgradeStatusMethod = "upgrade status"   // nothing: upgrade.Status
	FinalizeMethod      = "upgrade finalize" // nothing: the upgrade.Status from before it
	DefinitionsMethod   = "definitions"      // nothing: catalog.Definitions
)

// InitRequest asks a waiting node to found a cluster.
type InitRequest struct {
	Alone bool // even if most of its --join addresses do not answer
}

// Initialised describes a new cluster.
type Initialised struct {
	Cluster   string
	Unreached []string // the --join addresses that could not be asked whether a cluster exists
}

// StatusRequest asks for a Report.
type StatusRequest struct {
	Vitals  bool // also ask every live node for its own figures, which takes a round trip
	History bool `json:",omitempty"` // with Vitals, also for its commits of the last hour
}

// DrainRequest takes a node out of service until it is restarted.
type DrainRequest struct {
	Node  base.NodeID // zero for the node that is called
	Force bool        // even if stopping it would cost a range its majority
}

// DecommissionRequest removes nodes, or all nodes of a region, for good. Repeat it until it is Done.
type DecommissionRequest struct {
	Nodes  []base.NodeID
	Region string
	// AcceptReducedSafety allows one that leaves fewer copies or regions than before, and than five.
	AcceptReducedSafety bool
}

// Progress says how far a retirement has got.
type Progress struct {
	Nodes    []base.NodeID
	Replicas int // still on those nodes
	Done     bool
	Safety   Safety // of the cluster without them
}

// callTimeout is above the longest that a node takes to drain.
const callTimeout = time.Minute

// Client calls one node.
type Client struct {
	Dialer  transport.Dialer
	Address string
}

func call[Reply any](ctx context.Context, c Client, method string, request any) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = c.Dialer.Call(ctx, c.Address, method, request, &reply)
	var op *net.OpError
	switch reason := transport.ReasonOf(err); {
	case err == nil || reason == transport.Failed || reason == transport.NotYet:
	case errors.As(err, &op) && op.Op == "dial":
		err = fmt.Errorf("cannot reach a node at %s (%w); is it running, and is that its --listen address?", c.Address, op.Err)
	case errors.Is(err, io.EOF):
		err = fmt.Errorf("%s hung up without an answer; is that a node's --listen address?", c.Address)
	default:
		err = fmt.Errorf("calling %s: %w", c.Address, err)
	}
	return reply, err
}

// Init makes a waiting node the founder of a cluster.
func (c Client) Init(ctx context.Context, r InitRequest) (Initialised, error) {
	return call[Initialised](ctx, c, InitMethod, r)
}

// Status returns the node's report on the cluster.
func (c Client) Status(ctx context.Context, r StatusRequest) (Report, error) {
	return call[Report](ctx, c, StatusMethod, r)
}

// Drain returns once the node has handed its leases over.
func (c Client) Drain(ctx context.Context, r DrainRequest) error {
	_, err := call[any](ctx, c, DrainMethod, r)
	return err
}

// Decommission takes the next step of a retirement.
func (c Client) Decommission(ctx context.Context, r DecommissionRequest) (Progress, error) {
	return call[Progress](ctx, c, DecommissionMethod, r)
}

// AcceptRegion lets a new region take replicas.
func (c Client) AcceptRegion(ctx context.Context, region string) error {
	_, err := call[any](ctx, c, AcceptMethod, region)
	return err
}

// Recover tells the live nodes to stop waiting for the others. That can lose commits.
func (c Client) Recover(ctx context.Context) error {
	_, err := call[any](ctx, c, RecoverMethod, nil)
	return err
}

// UpgradeStatus returns the cluster's version, and its members' binaries. Unlike Status, it needs a transaction.
func (c Client) UpgradeStatus(ctx context.Context) (upgrade.Status, error) {
	return call[upgrade.Status](ctx, c, UpgradeStatusMethod, nil)
}

// Definitions returns the catalog, for another release to say what it will rebuild.
func (c Client) Definitions(ctx context.Context) (catalog.Definitions, error) {
	return call[catalog.Definitions](ctx, c, DefinitionsMethod, nil)
}

// FinalizeUpgrade raises the cluster's version, and returns the status from before that.
func (c Client) FinalizeUpgrade(ctx context.Context) (upgrade.Status, error) {
	return call[upgrade.Status](ctx, c, FinalizeMethod, nil)
}

// Announcement is for the audit log. It describes a command that a node would know only by its many small requests.
type Announcement struct{ Command, Detail string }

// Announce tells the node that a command has begun, or has failed.
func (c Client) Announce(ctx context.Context, a Announcement) error {
	_, err := call[any](ctx, c, AnnounceMethod, a)
	return err
}

// Login returns a URL that logs one browser in to the node's console.
func (c Client) Login(ctx context.Context) (string, error) {
	return call[string](ctx, c, LoginMethod, nil)
}

package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regionfast/internal/base/sleep"
	"regionfast/internal/network/transport"
)

const (
	// firstPatience is how long a rotation waits for a node before it asks the next as well, or twice what the last
	// reply took if that is longer. It doubles for each further node, so that a large reply is not asked of all.
	firstPatience = 3 * time.Second
	// rotationPause keeps a rotation from spinning while all nodes refuse connections.
	rotationPause = 100 * time.Millisecond
)

// rotation sends requests to one node of a cluster, and turns to another when that one fails or is slow.
type rotation struct {
	dialer    transport.Dialer
	cluster   string   // its id, if that is known. A node of any other, as at a removed node's address, is passed over.
	given     []string // the addresses that the operator gave, which may differ from those that the nodes advertise
	addresses []string // of all the nodes, in the order in which they are to be tried
	clients   map[string]*Client
	lastTook  time.Duration
}

func newRotation(first *Client, fallbacks, live []string) *rotation {
	r := &rotation{dialer: first.dialer, clients: map[string]*Client{}}
	r.dialer.Cluster = "" // the first node may itself be the stranger
	r.given = append([]string{first.address}, fallbacks...)
	r.prefer(first.address, live)
	return r
}

func (r *rotation) close() {
	for _, client := range r.clients {
		client.Close()
	}
}

// prefer puts one address first. The operator's come next, and then those of the live nodes, which are shuffled so
// that the nodes of one lost region are not tried in a row. Those that it knew before come last: most replies name no
// nodes, and a node that is cut off names only itself.
func (r *rotation) prefer(first string, live []string) {
	live = slices.Clone(live)
	rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	known := r.addresses
	r.addresses = []string{first}
	for _, address := range slices.Concat(r.given, live, known) {
		if !slices.Contains(r.addresses, address) {
			r.addresses = append(r.addresses, address)
		}
	}
}

func (r *rotation) client(address string) *Client {
	if r.clients[address] == nil {
		r.clients[address] = &Client{dialer: r.dialer, address: address}
	}
	return r.clients[address]
}

// preferred returns the node that has answered last.
func (r *rotation) preferred() *Client { return r.client(r.addresses[0]) }

// ask tries one node after another until a reply has no problem, or one that will not pass. It tells failed of the
// others. A slow node may only have much to send, so its reply is still taken while the next node is asked.
func (r *rotation) ask(ctx context.Context, request message, failed func(error)) (message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		message
		from string
		took time.Duration
	}
	answers := make(chan answer)
	asked := map[string]bool{} // and yet to answer
	strangers := map[string]bool{}
	request.cluster = r.cluster
	send := func(node *Client) {
		start := time.Now()
		reply := node.try(ctx, request)
		select {
		case answers <- answer{reply, node.address, time.Since(start)}:
		case <-ctx.Done():
		}
	}
	patience := max(firstPatience, 2*r.lastTook)
	for i := 0; ctx.Err() == nil; i++ {
		node := r.client(r.addresses[i%len(r.addresses)])
		if len(asked) < len(r.addresses) && asked[node.address] {
			continue
		}
		if !asked[node.address] {
			asked[node.address] = true
			go send(node)
		}
		select {
		case <-ctx.Done():
		case <-time.After(patience):
			failed(fmt.Errorf("%s has not answered for %v", node.address, patience))
			patience = min(2*patience, request.op.timeout())
		case reply := <-answers:
			delete(asked, reply.from)
			if reply.problem == "" {
				r.lastTook = reply.took
				r.prefer(reply.from, reply.nodes)
				return reply.message, nil
			} else if !reply.passing {
				return reply.message, reply.err()
			} else if reply.cluster != "" {
				strangers[reply.from] = true
				reply.problem = fmt.Sprintf("that place holds the archive of cluster %s, and at %s %s", r.cluster, reply.from, reply.problem)
			}
			if len(strangers) == len(r.addresses) {
				return reply.message, fmt.Errorf("%s; %w", reply.problem, errTaken)
			}
			if sleep.For(ctx, rotationPause) == nil {
				failed(reply.err())
			}
		}
	}
	return message{}, ctx.Err()
}

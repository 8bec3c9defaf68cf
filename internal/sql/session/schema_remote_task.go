package session

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/subscription"
)

// Errand is a part of one node's bulk work that another does. If that fails for any reason, the first does the part itself,
// and so finds any error that its client is to have. It has a Share or a Lane.
type Errand struct {
	Share *rowShare          `json:",omitempty"`
	Lane  *subscription.Lane `json:",omitempty"`

	Start, End []byte // of the Share's span, which is not text
}

// RunErrand returns how many rows it has read for a Share.
func (e *Engine) RunErrand(ctx context.Context, errand Errand) (rows int64, err error) {
	err = e.contain("doing another node's bulk work", func() (err error) {
		if errand.Lane != nil {
			return e.subscriptions().RunLane(ctx, *errand.Lane)
		}
		errand.Share.Span = base.Span{Start: base.Key(errand.Start), End: base.Key(errand.End)}
		rows, err = e.runShare(ctx, errand.Share)
		return err
	})
	return rows, err
}

// errandNodes returns the others that may be given errands, those of this region first.
func (e *Engine) errandNodes() (nodes []base.NodeID) {
	if e.config.Peers == nil {
		return nil
	}
	byRegion := map[string][]base.NodeID{}
	var own kv.NodeStatus
	for _, node := range e.config.Cluster.Nodes() {
		if node.ID == e.config.Node {
			own = node
		} else if node.Live && !node.Stopping && !node.Unfit {
			byRegion[node.Region] = append(byRegion[node.Region], node.ID)
		}
	}
	nodes = byRegion[own.Region]
	delete(byRegion, own.Region)
	for _, others := range byRegion {
		nodes = append(nodes, others...)
	}
	return nodes
}

func (e *Engine) sendLane(ctx context.Context, to base.NodeID, lane subscription.Lane) error {
	_, err := e.config.Peers.Send(ctx, to, Errand{Lane: &lane})
	return err
}

package session

import (
	"context"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/subscription"
)

// RemoteTask is a part of one node's bulk work that another does. If that fails for any reason, the first does the
// part itself, and so finds any error that its client is to have. It has a Share or a Lane.
type RemoteTask struct {
	Share *rowShare          `json:",omitempty"`
	Lane  *subscription.Lane `json:",omitempty"`

	Start, End []byte // of the Share's span, which is not text
}

// RunRemoteTask returns how many rows it has read for a Share.
func (e *Engine) RunRemoteTask(ctx context.Context, task RemoteTask) (rows int64, err error) {
	err = e.contain("doing another node's bulk work", func() (err error) {
		if task.Lane != nil {
			return e.subscriptions().RunLane(ctx, *task.Lane)
		}
		task.Share.Span = base.Span{Start: base.Key(task.Start), End: base.Key(task.End)}
		rows, err = e.runShare(ctx, task.Share)
		return err
	})
	return rows, err
}

// taskNodes returns the others that may be given remote tasks, those of this region first.
func (e *Engine) taskNodes() (nodes []base.NodeID) {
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
	_, err := e.config.Peers.Send(ctx, to, RemoteTask{Lane: &lane})
	return err
}

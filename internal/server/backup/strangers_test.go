package backup

import (
	"log/slog"
	"strings"
	"testing"
)

// The node that the work is meant for has died, and one of another cluster has its address.
func TestNoWorkIsPassedOnToAnotherCluster(t *testing.T) {
	stranger := newFragile(t)
	server := &Server{ClusterID: "another", Log: slog.New(slog.DiscardHandler)}
	reply := server.try(t.Context(), message{op: opBegin, to: stranger.address})
	if !strings.Contains(reply.problem, "is of cluster") || !reply.passing || reply.cluster != "" {
		t.Errorf("the reply has the problem %q; it may pass: %t; it names cluster %q", reply.problem, reply.passing, reply.cluster)
	}
}

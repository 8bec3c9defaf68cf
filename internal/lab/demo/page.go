package demo

import (
	"context"
	"net"
	"net/http"

	"regionfast/internal/lab/wan"
)

// Controls lets a web page take part in the demo. It is safe for concurrent use.
type Controls struct{ demo *demo }

type order struct {
	action Action
	region wan.Region
}

// LiveNode is the --listen address of a node that is worth asking about the cluster.
func (c Controls) LiveNode() string { return c.demo.liveNode().Listen.String() }

// Do has the effect of the action's key.
func (c Controls) Do(ctx context.Context, action Action, region string) error {
	r, err := wan.ParseRegion(region)
	if err != nil {
		return err
	}
	select {
	case c.demo.orders <- order{action, r}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serve serves the page on loopback: on a port that is the same every time, if that is free.
func (d *demo) serve(page http.Handler) (stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:7490")
	if err != nil {
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return nil, err
		}
	}
	d.page = "http://" + listener.Addr().String()
	server := &http.Server{Handler: page}
	go server.Serve(listener)
	return func() { server.Close() }, nil
}

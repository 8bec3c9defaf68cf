package main

import (
	"context"
	"encoding/json"
	"net"
	"strings"
	"testing"

	"regionfast/internal/network/transport"
	"regionfast/internal/server/admin"
)

func TestARestoreAnnouncesItsArgumentsAndItsFailure(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	heard := make(chan admin.Announcement, 2)
	node := transport.Serve(listener, nil,
		func(_ context.Context, _ transport.Caller, method string, request json.RawMessage) (any, error) {
			var a admin.Announcement
			if method != admin.AnnounceMethod || json.Unmarshal(request, &a) != nil {
				return nil, transport.Refuse(transport.Denied, "not today")
			}
			heard <- a
			return nil, nil
		})
	defer node.Close()
	err = execute(t, "restore /backups --table t --as u --host "+listener.Addr().String())
	if err == nil || len(heard) != 2 {
		t.Fatalf("it ended with %v, after %d announcements", err, len(heard))
	}
	const arguments = "/backups --as=u --table=t"
	if first := <-heard; first != (admin.Announcement{Command: "restore", Detail: arguments}) {
		t.Errorf("it began with %+v", first)
	}
	if last := <-heard; !strings.HasPrefix(last.Detail, arguments+" failed: ") {
		t.Errorf("it ended with %+v", last)
	}
}

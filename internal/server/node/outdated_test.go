package node

import (
	"encoding/binary"
	"io"
	"net"
	"testing"

	"regionfast/internal/server/admin"
)

func TestANodeExitsIfAPeerCallsItOutdated(t *testing.T) {
	t.Parallel()
	nodes := waitingNodes(t, "a", "b")
	_, err := nodes[0].admin().Init(t.Context(), admin.InitRequest{})
	ok(t, err)
	nodes[1].awaitReady().stop()
	peer, err := net.Listen("tcp", nodes[1].Listen)
	ok(t, err)
	defer peer.Close()
	const welcome = `{"Refusal": {"Reason": "outdated", "Message": "it is outdated"}}`
	go func() {
		for conn, err := peer.Accept(); err == nil; conn, err = peer.Accept() {
			go func() {
				defer conn.Close()
				_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(welcome))), welcome...))
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	fails(t, nodes[0].exit(), "run only one of the two")
}

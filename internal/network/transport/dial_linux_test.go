package transport

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"regionfast/internal/base/host"
)

// deafPort returns a port of this machine that drops every SYN, since its listener's queue is full.
func deafPort(t *testing.T) int {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Close(fd) })
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		t.Fatal(err)
	} else if err := unix.Listen(fd, 0); err != nil {
		t.Fatal(err)
	}
	bound, _ := unix.Getsockname(fd)
	port := bound.(*unix.SockaddrInet4).Port
	filler, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = filler.Close() })
	return port
}

func TestALinkRepeatsItsSynOnlyForNewMessages(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		port := deafPort(t)
		q := &queue{limit: 1 << 20}
		q.push(host.LivenessPort, []byte("ping"), atOnce)
		ctx, cancel := context.WithCancel(context.Background())
		dialer := Dialer{isAwaited: q.watchGrowth()}
		go func() { _, _ = dialer.connect(ctx, fmt.Sprint("127.0.0.1:", port)) }()
		for range 8 {
			time.Sleep(synEvery / 2)
			if isBusy {
				q.push(host.LivenessPort, []byte("ping"), atOnce)
			}
		}
		sockets, err := os.ReadFile("/proc/net/tcp")
		cancel()
		const synSent = "02"
		if attempts := strings.Count(string(sockets), fmt.Sprintf("0100007F:%04X %s", port, synSent)); err != nil || isBusy != (attempts > 1) {
			t.Errorf("a link that is busy (%v) has %d attempts under way: %v", isBusy, attempts, err)
		}
	}
}

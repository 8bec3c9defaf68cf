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

// countAttempts counts the sockets of /proc/net/tcp that are connecting to a port. The kernel writes that file a page at
// a time, and may list a socket several times while others come and go.
func countAttempts(sockets string, port int) int {
	const synSent = "02"
	remote := fmt.Sprintf("0100007F:%04X", port)
	locals := map[string]bool{}
	for line := range strings.Lines(sockets) {
		if fields := strings.Fields(line); len(fields) > 3 && fields[2] == remote && fields[3] == synSent {
			locals[fields[1]] = true
		}
	}
	return len(locals)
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
		if attempts := countAttempts(string(sockets), port); err != nil || isBusy != (attempts > 1) {
			t.Errorf("a link that is busy (%v) has %d attempts under way: %v", isBusy, attempts, err)
		}
	}
}

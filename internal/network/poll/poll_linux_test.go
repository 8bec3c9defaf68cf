package poll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newPoller(t *testing.T) *Poller {
	p := must(New())
	t.Cleanup(p.Close)
	return p
}

// plainPair returns the two ends of a connection.
func plainPair(t *testing.T) (near, far *net.TCPConn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far = must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	t.Cleanup(func() { far.Close() })
	return must(listener.Accept()).(*net.TCPConn), far
}

// pair is plainPair, but the poller has the first end.
func pair(t *testing.T, p *Poller) (*conn, *net.TCPConn) {
	near, far := plainPair(t)
	defer near.Close()
	return must(p.copyAcross(near)).(*conn), far
}

func following(p *Poller, c net.Conn) *Socket {
	s := NewSocket(c)
	s.Follow(p)
	return s
}

// awaitKernel returns once a socket has an event, whether or not its poller has seen that.
func awaitKernel(c *conn, event int16) {
	for ready := 0; ready <= 0; {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(c.fd), Events: event}}, -1)
	}
}

// startRead returns once a reader waits.
func startRead(c *conn) <-chan error {
	ended := make(chan error, 1)
	go func() {
		_, err := c.Read(make([]byte, 10))
		ended <- err
	}()
	for !c.asleep.Load() {
		runtime.Gosched()
	}
	return ended
}

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	p := newPoller(t)
	p.wanted.Store(true)
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, plain := pair(t, p)
		far := following(p, plain)
		return near, far, func() { near.Close(); far.Close() }, nil
	})
}

func TestWhatArrivesWaitsForTheNextGather(t *testing.T) {
	p := newPoller(t)
	near, far := pair(t, p)
	p.Gather(time.Hour, time.Hour)
	ended := startRead(near)
	must(far.Write([]byte("a")))
	awaitKernel(near, unix.POLLIN)
	if !near.asleep.Load() {
		t.Fatal("the reader was woken through a shut gate")
	}
	p.Gather(time.Hour, time.Hour)
	if unread := must(unix.IoctlGetInt(near.fd, unix.SIOCINQ)); unread != 0 {
		t.Error("Gather returned before the reader had read")
	}
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestWhatHasArrivedIsReadAlthoughNoGatherFollows(t *testing.T) {
	p := newPoller(t)
	near, far := pair(t, p)
	ended := startRead(near)
	p.Gather(20*time.Millisecond, time.Hour)
	must(far.Write([]byte("a")))
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

// Each of these ends a read early, and the epoll makes one report of all that has come.
func TestNothingIsLeftBehindAShortRead(t *testing.T) {
	for name, c := range map[string]struct {
		send  func(*net.TCPConn)
		event int16
		want  error
	}{
		"a hang-up": {func(far *net.TCPConn) { far.Close() }, unix.POLLRDHUP, io.ErrUnexpectedEOF},
		"urgent data": {func(far *net.TCPConn) {
			must(far.SyscallConn()).Control(func(fd uintptr) { unix.Send(int(fd), []byte("!"), unix.MSG_OOB|unix.MSG_MORE) })
			far.Write([]byte("b"))
		}, unix.POLLPRI, nil},
	} {
		p := newPoller(t)
		near, far := pair(t, p)
		near.emptied = true
		p.Gather(time.Hour, time.Hour)
		must(far.Write([]byte("a")))
		c.send(far)
		awaitKernel(near, c.event)
		p.Gather(time.Hour, time.Hour)
		near.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadAtLeast(near, make([]byte, 10), 2); err != c.want {
			t.Errorf("after %s: %v, want %v", name, err, c.want)
		}
	}
}

func TestASocketMovesBothWaysWithItsDeadline(t *testing.T) {
	p := newPoller(t)
	plain, _ := plainPair(t)
	s := following(p, plain)
	defer s.Close()
	s.SetReadDeadline(time.Unix(1, 0))
	expect := func(polled bool) {
		t.Helper()
		if _, err := s.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || s.polled != polled {
			t.Fatalf("the read ended with %v, and polled is %t", err, s.polled)
		}
	}
	expect(false)
	p.Gather(time.Hour, time.Hour)
	expect(true)
	p.open()
	p.leaver.Reset(0)
	for p.wantsSockets() {
		runtime.Gosched()
	}
	expect(false)
}

func TestClosingThePollerEndsItsConnections(t *testing.T) {
	p := must(New())
	near, far := pair(t, p)
	ended := startRead(near)
	p.Close()
	if err := <-ended; !errors.Is(err, net.ErrClosed) {
		t.Errorf("the read ended with %v", err)
	}
	if _, err := p.copyAcross(far); !errors.Is(err, net.ErrClosed) {
		t.Errorf("another connection was adopted with %v", err)
	}
}

func TestNoByteIsLostWhileTheGateOpensAndShuts(t *testing.T) {
	p := newPoller(t)
	var clients sync.WaitGroup
	for seed := range uint64(16) {
		clients.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(seed)})
			random := rand.New(source)
			for range 10 { // so descriptors are used again
				plain, far := plainPair(t)
				near := following(p, plain)
				buffer := make([]byte, 64<<random.IntN(10))
				go func() {
					defer near.Close()
					io.CopyBuffer(near, near, buffer)
				}()
				for range 10 {
					sent := make([]byte, 1<<random.IntN(17)+random.IntN(2))
					source.Read(sent)
					go far.Write(sent)
					echoed := make([]byte, len(sent))
					if _, err := io.ReadFull(far, echoed); err != nil || !bytes.Equal(echoed, sent) {
						t.Errorf("seed %d: the echo differs (%v)", seed, err)
					}
				}
				far.Close()
			}
		})
	}
	done := make(chan struct{})
	go func() {
		clients.Wait()
		close(done)
	}()
	for random := rand.New(rand.NewPCG(0, 0)); ; {
		p.Gather(time.Duration(random.Int64N(2e6)), time.Duration(random.Int64N(1e6)))
		p.wanted.Store(random.IntN(3) > 0)
		select {
		case <-done:
			p.Gather(0, time.Hour) // which would wait for a reader that had been counted and forgotten
			return
		case <-time.After(time.Millisecond):
		}
	}
}

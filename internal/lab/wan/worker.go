package wan

import (
	"container/heap"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	workerVariable  = "REGIONFAST_RELAY_WORKER"
	boardFD         = 3
	firstListenerFD = 4
	mendCheck       = 2 * time.Millisecond // how often a worker that holds something looks at the board
)

// assignment is what a worker is told. It inherits one listener for each site that it serves.
type assignment struct {
	Sites  []Site
	Serves []int
}

// init turns the program into a worker if Start started it as one. Doing so here spares every
// program and test that uses the package a hook in its main function.
func init() {
	text, ok := os.LookupEnv(workerVariable)
	if !ok {
		return
	}
	var job assignment
	err := json.Unmarshal([]byte(text), &job)
	if err == nil {
		err = work(job)
	}
	fmt.Fprintln(os.Stderr, "the relay between regions failed:", err)
	os.Exit(1)
}

// worker is one event loop. It uses epoll and a timerfd directly, because Go's timers can be a
// millisecond late, and because a goroutine for each direction of each connection is dear.
type worker struct {
	assignment
	board        *board
	siteAt       map[netip.Addr]int
	epoll, timer int
	alarm        time.Duration // what the timer is set to
	epoch        time.Time     // with epochClock, turns Go's cheap clock into the one that all processes share
	epochClock   time.Duration

	readers map[int32]*flow // by the socket that they read
	due     flowHeap        // flows with something on its way
	held    []*flow         // flows stopped by a cut
	closing []int           // sockets to close when the turn ends, so that no event is taken for one on a reused descriptor
	tunnels bool            // some site is a tunnel
	failure error
	mends   int64
	buffer  []byte
	vector  [][]byte
}

func work(job assignment) (err error) {
	w := &worker{assignment: job, siteAt: map[netip.Addr]int{}, readers: map[int32]*flow{}, buffer: make([]byte, maxChunk)}
	if w.board, err = mapBoard(boardFD); err != nil {
		return err
	}
	if w.epoll, err = unix.EpollCreate1(0); err != nil {
		return err
	}
	if w.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK); err != nil {
		return err
	}
	var clock unix.Timespec
	w.epoch = time.Now()
	err = errors.Join(unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock), w.watch(w.timer, unix.EPOLLIN|unix.EPOLLET))
	w.epochClock = time.Duration(clock.Nano())
	for i, s := range job.Sites {
		w.siteAt[s.Listen.Addr()] = i
		w.tunnels = w.tunnels || s.Tunnel
	}
	for i := range job.Serves {
		err = errors.Join(err, unix.SetNonblock(firstListenerFD+i, true), w.watch(firstListenerFD+i, unix.EPOLLIN))
	}
	// A real network does not wait for a busy machine. Without the privilege we manage as we are.
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, -10)
	for events := make([]unix.EpollEvent, 256); err == nil; {
		err = w.turn(events)
	}
	return err
}

func (w *worker) now() time.Duration { return w.epochClock + time.Since(w.epoch) }

func (w *worker) watch(fd int, events uint32) error {
	return unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// turn waits for something to do, and does it.
func (w *worker) turn(events []unix.EpollEvent) error {
	timeout := -1
	if len(w.held) > 0 || w.tunnels {
		timeout = int(mendCheck.Milliseconds())
	}
	if len(w.due) > 0 && w.due[0].wake != w.alarm {
		w.alarm = w.due[0].wake
		at := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(w.alarm))}
		if err := unix.TimerfdSettime(w.timer, unix.TFD_TIMER_ABSTIME, &at, nil); err != nil {
			return err
		}
	}
	n, err := unix.EpollWait(w.epoll, events, timeout)
	if err != nil && err != unix.EINTR {
		return err
	}
	for _, e := range events[:max(n, 0)] {
		if f := w.readers[e.Fd]; f != nil {
			w.notice(f, e.Events)
		} else if int(e.Fd) == w.timer {
			w.alarm = 0
		} else if i := int(e.Fd) - firstListenerFD; i < len(w.Serves) {
			if err := w.accept(int(e.Fd), w.Serves[i]); err != nil {
				return err
			}
		}
	}
	if mends := w.board.mends.Load(); mends != w.mends {
		held := w.held
		w.mends = mends
		w.held = nil
		w.resetOldTunnels()
		for _, f := range held {
			f.held = false
			w.pump(f)
		}
	}
	for now := w.now(); len(w.due) > 0 && w.due[0].wake <= now; {
		f := heap.Pop(&w.due).(*flow)
		f.wake = 0
		w.pump(f)
	}
	for _, socket := range w.closing {
		_ = unix.Close(socket)
	}
	w.closing = w.closing[:0]
	return w.failure
}

// notice takes in an event on the socket that f reads and f.back writes.
func (w *worker) notice(f *flow, events uint32) {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLOUT|ended) != 0 && f.back.blocked {
		f.back.blocked = false
		w.pump(f.back)
	}
	if events&(unix.EPOLLIN|ended) != 0 {
		f.readable = true
		f.ending = f.ending || events&ended != 0
		w.pump(f)
	}
}

// flowHeap has the flow to wake first at its top.
type flowHeap []*flow

func (h flowHeap) Len() int           { return len(h) }
func (h flowHeap) Less(i, j int) bool { return h[i].wake < h[j].wake }
func (h flowHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *flowHeap) Push(f any)        { *h = append(*h, f.(*flow)) }
func (h *flowHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

package budget

import (
	"slices"
	"time"
)

// sparePatience is for how long a Spare is kept while its session waits, in all. Reading it again takes some 10 ms, so
// a client that is slow enough to cause that pays a fiftieth more.
const sparePatience = 500 * time.Millisecond

// Spare is memory that its holder can do without, such as the rows that a scan has read ahead. It is shed once it has
// spent sparePatience in waits for something outside the cluster, so that slow clients cannot fill a node with it.
type Spare struct {
	// Shed frees the memory. Another goroutine may call it, but only while the session's own is waiting.
	Shed   func()
	waited time.Duration
}

// spares is an Account's Spares, and the wait that is under way.
type spares struct {
	list      []*Spare
	waitBegan time.Time // or zero
	timer     *time.Timer
	shed      chan struct{} // the timer has done its work
}

// Offer adds a Spare, or renews the patience of one that is there. It stays until it is shed or withdrawn.
func (a *Account) Offer(s *Spare) {
	s.waited = 0
	if a != nil && !slices.Contains(a.spares.list, s) {
		a.spares.list = append(a.spares.list, s)
	}
}

// Withdraw removes a Spare, if it is still there.
func (a *Account) Withdraw(s *Spare) {
	if a != nil {
		a.spares.list = slices.DeleteFunc(a.spares.list, func(other *Spare) bool { return other == s })
	}
}

// ShedSpares sheds them all.
func (a *Account) ShedSpares() {
	list := a.spares.list
	a.spares.list = nil
	for _, s := range list {
		s.Shed()
	}
}

// BeginWait is called before the session waits for something outside the cluster. Until EndWait, its goroutine must
// touch neither the Account nor a running query.
func (a *Account) BeginWait() {
	s := &a.spares
	if len(s.list) == 0 {
		return
	}
	left := sparePatience
	for _, spare := range s.list {
		left = min(left, sparePatience-spare.waited)
	}
	if left <= 0 {
		a.ShedSpares()
		return
	}
	s.waitBegan = time.Now()
	if s.timer != nil {
		s.timer.Reset(left)
		return
	}
	s.shed = make(chan struct{}, 1)
	s.timer = time.AfterFunc(left, func() {
		a.ShedSpares()
		s.shed <- struct{}{}
	})
}

// EndWait does nothing unless a wait has begun.
func (a *Account) EndWait() {
	s := &a.spares
	if s.waitBegan.IsZero() {
		return
	}
	if !s.timer.Stop() {
		<-s.shed
	}
	waited := time.Since(s.waitBegan)
	s.waitBegan = time.Time{}
	for _, spare := range s.list {
		spare.waited += waited
	}
}

// HasRoomToSpare reports whether so many more bytes would leave a quarter of the Pool to those who cannot do without.
func (a *Account) HasRoomToSpare(bytes int) bool {
	return a == nil || a.Pool.Used()+int64(bytes) <= a.Pool.Limit()/4*3
}

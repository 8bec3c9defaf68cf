package verify

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"regionfast/internal/lab/verify/load"
	"regionfast/internal/lab/verify/record"
)

// watchGiven makes a history of a cluster that somebody else runs, and breaks. All clients are in this process, so
// there is still one clock. It cannot know when a fault comes, so it writes to every range again and again.
func watchGiven(ctx context.Context, o Options) (err error) {
	recorder, err := o.createRecord(len(o.Given), []string{"faults from outside"})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()
	config := load.Config{Nodes: o.Given, Rate: o.Rate, IdleRanges: o.IdleRanges, Seed: o.Faults.Seed, Extras: o.Extras}
	clients := load.New(config, recorder)
	defer clients.Close()
	starting, cancel := context.WithTimeout(ctx, 3*o.Faults.Patience)
	defer cancel()
	if err := clients.Unused(starting); err != nil {
		return err
	}
	if err := clients.SetUp(starting); err != nil {
		return fmt.Errorf("setting up: %w", err)
	}

	playing, stop := context.WithTimeout(ctx, o.Faults.Duration)
	defer stop()
	var background sync.WaitGroup
	background.Go(func() { clients.Run(playing) })
	o.Faults.Note(fmt.Sprintf("%7.1f s  ready for faults", recorder.Now().Seconds()))
	var names []string
	for _, n := range o.Given {
		names = append(names, n.Name)
	}
	// Each sweep counts from the end of the last, so that a fault in the pause is not timed from too late.
	const pause, limit, notable = 500 * time.Millisecond, 10 * time.Second, 2500 * time.Millisecond
	for from := recorder.Now(); playing.Err() == nil; from = recorder.Now() {
		time.Sleep(pause)
		s := record.Sweep{After: "the sweep before", Failover: true, From: from, Limit: limit}
		sweeping, cancel := context.WithTimeout(context.WithoutCancel(ctx), o.Faults.Patience)
		clients.Sweep(sweeping, &s, names)
		cancel()
		recorder.Add(record.Event{Sweep: &s})
		if took := recorder.Now() - from; took > notable {
			o.Faults.Note(fmt.Sprintf("%7.1f s  some range took no write for %.1f s", from.Seconds(), took.Seconds()))
		}
	}
	background.Wait()
	o.readEverything(ctx, clients, recorder)
	return nil
}

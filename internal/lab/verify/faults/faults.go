// Package faults breaks a cluster, one scenario after another, and records what it did.
//
// A round is a scenario, perhaps with leases moving and ranges splitting throughout. After it every
// fault is undone and the cluster must settle, so no round loses more than the promises allow:
//
//	calm | fault ... sweep | undo ... settle | calm | fault ...
//
// The seed fixes the order of scenarios and every choice in them. It cannot fix how real processes
// interleave, so the same seed gives the same faults, but not the same history.
package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"regionfast/internal/lab/localcluster"
	"regionfast/internal/lab/verify/load"
	"regionfast/internal/lab/verify/record"
	"regionfast/internal/lab/wan"
)

// Mixed stands for all of Scenarios, shuffled, and Rare for all of RareScenarios.
const Mixed, Rare = "mixed", "rare"

// named returns the scenarios that a name stands for.
func named(name string) []Scenario {
	switch name {
	case Mixed:
		return slices.Clone(Scenarios)
	case Rare:
		return slices.Clone(RareScenarios)
	}
	return slices.DeleteFunc(slices.Concat(Scenarios, RareScenarios), func(s Scenario) bool { return s.Name != name })
}

// Config says what to play.
type Config struct {
	Scenarios []string      // each is played at least once, unless it comes from Mixed
	Duration  time.Duration // no other round begins after this
	Restart   string        // "process", "reboot", or "both": each scenario alternates
	NewBinary string        // for rolling-upgrade; if it is empty, the nodes keep theirs
	Seed      uint64
	Patience  time.Duration // for whatever has to happen, but not by a promised time
	Note      func(string)  // is told of each step
}

// Validate finds mistakes before a cluster is started for them.
func (c Config) Validate() error {
	if !slices.Contains([]string{"process", "reboot", "both"}, c.Restart) {
		return fmt.Errorf("a restart is process, reboot or both, not %q", c.Restart)
	}
	if len(c.Scenarios) == 0 {
		return errors.New("there is no scenario to play")
	}
	for _, name := range c.Scenarios {
		if len(named(name)) == 0 {
			return fmt.Errorf("there is no scenario %q; --help lists them", name)
		}
	}
	return nil
}

// player is what lasts from round to round.
type player struct {
	Config
	cluster   *localcluster.Cluster
	load      *load.Load
	record    *record.Recorder
	rebooted  map[*localcluster.Node]bool // running with no stamp page, so its next start is a reboot too
	rebootNow map[string]bool             // by scenario
}

// Play plays rounds until the time is up or the cluster does not recover, which it records. It leaves
// no fault in place. An error means that a fault could not be made.
func Play(ctx context.Context, config Config, c *localcluster.Cluster, l *load.Load, record *record.Recorder) error {
	p := &player{config, c, l, record, map[*localcluster.Node]bool{}, map[string]bool{}}
	rng := rand.New(rand.NewPCG(config.Seed, 0))
	for _, s := range Scenarios {
		p.rebootNow[s.Name] = rng.IntN(2) == 0
	}
	end := time.Now().Add(config.Duration)
	for pass := 0; ; pass++ {
		for _, name := range config.Scenarios {
			deck := named(name)
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
			for _, s := range deck {
				if ctx.Err() != nil || time.Now().After(end) && (pass > 0 || name == Mixed) {
					return nil
				}
				if recovered, err := p.play(ctx, s, rand.New(rand.NewPCG(rng.Uint64(), 0))); !recovered || err != nil {
					return err
				}
			}
		}
	}
}

func (p *player) play(ctx context.Context, s Scenario, rng *rand.Rand) (recovered bool, err error) {
	p.rebootNow[s.Name] = !p.rebootNow[s.Name]
	r := &round{player: p, ctx: ctx, rng: rng, reboot: p.Restart == "reboot" || p.Restart == "both" && p.rebootNow[s.Name]}
	for i, j := range rng.Perm(wan.Regions) {
		r.regions[i] = p.cluster.In(wan.AllRegions[j])
	}
	r.wait(time.Second, 2*time.Second)
	whole := record.Fault{What: s.Name, From: p.record.Now(), Round: true}
	p.Note(fmt.Sprintf("%7.1f s  %s", whole.From.Seconds(), s.Name))
	if rng.IntN(3) == 0 && s.Name != "calm" {
		r.churn()
	}
	s.play(r)
	r.undo()
	whole.To = p.record.Now()
	p.record.Add(record.Event{Fault: &whole})
	return r.settle() && p.cluster.Crashed() == nil, r.err
}

func names(nodes []*localcluster.Node) (all []string) {
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return all
}

func list(nodes []*localcluster.Node) string { return strings.Join(names(nodes), " ") }

// Ledgercheck runs a ledger against a five-region cluster while nodes fail, records what clients send and get back,
// and checks the record against the promises in journal/promises.md. See README.md.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type options struct {
	bin, rig, net, out, memory, mood            string
	seed                                        uint64
	nodesPerRegion, payers, crowd, ranges       int
	duration, gap                               time.Duration
	faults, forms                               []string
	tables                                      []int
	ddl, churn, secure, disks, backups, overlap bool
}

type run struct {
	opts     options
	seed     uint64
	rig      *rig
	rec      *recorder
	slots    slotCounters
	ids      atomic.Int64
	clients  atomic.Uint64
	stop     atomic.Bool
	settling atomic.Bool
	spoiler  atomic.Pointer[string] // the statement that would break the constraint being added
	moments  moments
	fed      sync.Map // attempts that the feed has delivered
}

func (r *run) stopped() bool { return r.stop.Load() }

func seeded(a, b uint64) *rand.Rand { return rand.New(rand.NewPCG(a, b)) }

func main() {
	log.SetFlags(log.Ltime)
	ok, err := command(os.Args[1:])
	if err != nil {
		log.Print(err)
		os.Exit(2)
	} else if !ok {
		os.Exit(1)
	}
}

func command(args []string) (ok bool, err error) {
	var folder string
	switch {
	case len(args) > 0 && args[0] == "run":
		o, err := parseOptions(args[1:])
		if err == nil {
			folder, err = o.out, record(o)
		}
		if err != nil {
			return false, err
		}
	case len(args) == 2 && (args[0] == "check" || args[0] == "selftest"):
		folder = args[1]
	default:
		return false, errors.New("usage: ledgercheck run --bin PATH --rig PATH --out FOLDER [flags] | check FOLDER | selftest FOLDER")
	}
	text, err := os.ReadFile(filepath.Join(folder, "history.jsonl"))
	if err != nil {
		return false, err
	}
	if args[0] == "selftest" {
		return selfTest(os.Stdout, string(text)), nil
	}
	h, err := readHistory(bytes.NewReader(text))
	if err != nil {
		return false, err
	}
	c := check(h)
	c.report(os.Stdout)
	return len(c.violations) == 0, nil
}

func parseOptions(args []string) (o options, err error) {
	f := flag.NewFlagSet("run", flag.ExitOnError)
	f.StringVar(&o.bin, "bin", os.Getenv("REGIONFAST"), "the regionfast program")
	f.StringVar(&o.rig, "rig", os.Getenv("RIG"), "the rig program")
	f.StringVar(&o.out, "out", "", "a folder for the record and the nodes' logs")
	f.StringVar(&o.net, "net", "127.51", "the loopback block to use")
	f.StringVar(&o.memory, "memory", "512MiB", "each node's --memory")
	f.StringVar(&o.mood, "mood", "", "only these payments: adds, functions, whole or all (default: by turns)")
	f.Uint64Var(&o.seed, "seed", 1, "fixes the faults, but not their timing")
	f.IntVar(&o.nodesPerRegion, "nodes-per-region", 1, "nodes in each region")
	f.IntVar(&o.payers, "payers", 50, "clients that make payments")
	f.IntVar(&o.crowd, "crowd", 800, "further clients during an overload")
	f.DurationVar(&o.duration, "duration", 8*time.Minute, "start no fault after this long")
	f.DurationVar(&o.gap, "gap", 4*time.Second, "the least calm between two faults")
	f.BoolVar(&o.ddl, "ddl", true, "change the schema throughout")
	f.BoolVar(&o.churn, "churn", true, "split, merge and move ranges throughout")
	f.BoolVar(&o.secure, "secure", false, "use TLS, encryption, a role with a password and row security, and revoke rights throughout")
	f.BoolVar(&o.disks, "disks", false, "give each node a file system of its own, for the faults of disks; it needs root")
	f.BoolVar(&o.backups, "backups", false, "take backups and keep an archive throughout, and restore from them at the end")
	f.BoolVar(&o.overlap, "overlap", false, "play a second fault in another region beside each, and so judge no recovery's time")
	f.IntVar(&o.ranges, "ranges", 0, "so many idle ranges besides")
	names := f.String("faults", strings.Join(faultNames(), ","), "the faults to play, or none")
	tables := f.String("tables", "plain,plain,plain,indexed,parted,altered,moving", "the tables that payments use; repeat one to use it more")
	forms := f.String("forms", "", "only these functions for payments, such as locking,lockless")
	f.Parse(args)
	o.forms = strings.FieldsFunc(*forms, func(r rune) bool { return r == ',' })
	if o.bin == "" || o.rig == "" || o.out == "" {
		return o, errors.New("--bin, --rig and --out are needed")
	}
	if *names != "none" {
		o.faults = strings.Split(*names, ",")
	}
	for _, name := range o.faults {
		if faultNamed(name) == nil {
			return o, fmt.Errorf("there is no fault %q", name)
		}
		if diskFaults[name] != nil && !o.disks {
			return o, fmt.Errorf("the fault %q needs --disks", name)
		}
	}
	for name := range strings.SplitSeq(*tables, ",") {
		table := slices.Index(tableNames[:schema], name)
		if table < 0 {
			return o, fmt.Errorf("there is no table %q", name)
		}
		o.tables = append(o.tables, table)
	}
	o.out, _ = filepath.Abs(o.out)
	o.bin, _ = filepath.Abs(o.bin)
	return o, os.MkdirAll(o.out, 0o755)
}

// record starts a cluster, runs the load and the faults, and writes history.jsonl.
func record(o options) (err error) {
	r := &run{opts: o, seed: o.seed}
	if r.rig, err = startRig(o); err != nil {
		return err
	}
	defer r.rig.stop()
	if r.rec, err = newRecorder(filepath.Join(o.out, "history.jsonl")); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.rec.close()) }()

	c := r.newClient()
	for _, sql := range slices.Concat(setUp(r.rig.Regions), o.moreSetUp(), []string{`SELECT pg_create_logical_replication_slot('ledger', 'pgoutput')`}) {
		if _, err := c.query(r.rig.Nodes[0], time.Minute, sql); err != nil {
			return fmt.Errorf("setting up: %w: %.100s", err, sql)
		}
	}
	if c.settle() == never {
		return errors.New("the cluster did not settle before the load")
	}
	log.Printf("%5.0f s: the load starts", now().Seconds())

	ctx, stopStreams := context.WithCancel(context.Background())
	var streams sync.WaitGroup
	streams.Go(func() { r.newClient().follow(ctx) })
	streams.Go(func() { r.watch(ctx) })
	for _, n := range r.rig.Nodes {
		streams.Go(func() { r.listen(ctx, n) })
	}
	if o.backups {
		streams.Go(func() { r.newClient().archive(ctx) })
	}
	load := r.startLoad()
	end := now() + o.duration
	time.Sleep(min(o.duration, 15*time.Second))
	c.rnd = seeded(o.seed, 0)
	c.playFaults(end)
	r.stop.Store(true)
	load.Wait()

	log.Printf("%5.0f s: the load has ended", now().Seconds())
	c.close()
	c.finish()
	if o.backups {
		c.restoreSome()
	}
	stopStreams()
	streams.Wait()
	for _, incident := range r.rig.incidents() {
		r.rec.add(line{Incident: incident})
	}
	return nil
}

// startLoad starts the clients. Each keeps its node, however sick that is.
func (r *run) startLoad() *sync.WaitGroup {
	var load sync.WaitGroup
	start := func(count int, pause time.Duration, work func(*client, *node)) {
		for i := range count {
			c, n := r.newClient(), r.rig.Nodes[i%len(r.rig.Nodes)]
			load.Go(func() {
				defer c.close()
				for !r.stopped() {
					work(c, n)
					c.nap(pause)
				}
			})
		}
	}
	nodes := len(r.rig.Nodes)
	start(r.opts.payers, 60*time.Millisecond, func(c *client, n *node) { c.asClerk().payOnce(n) })
	start(max(15, 2*nodes), 100*time.Millisecond, func(c *client, n *node) { c.asClerk().readOnce(n) })
	if r.opts.secure {
		var d door
		start(1, 3*time.Second, func(c *client, _ *node) { c.openAndShut(&d) })
		start(2*nodes, 200*time.Millisecond, func(c *client, n *node) { c.knock(n, &d) })
	}
	if r.opts.backups {
		start(1, 20*time.Second, (*client).backUpOnce)
		start(1, 5*time.Second, (*client).markOnce)
	}
	start(nodes, time.Second, (*client).readPast)
	start(max(10, nodes), 200*time.Millisecond, (*client).sideOnce)
	if r.opts.ddl {
		start(nodes, 300*time.Millisecond, (*client).spoilOnce)
		start(1, 4*time.Second, func(c *client, _ *node) {
			if c.chance(0.35) {
				c.migrate()
			} else {
				c.alterOnce()
			}
		})
	}
	if r.opts.churn {
		start(1, 2*time.Second, func(c *client, _ *node) {
			if !r.settling.Load() {
				c.churnOnce()
			}
		})
	}
	return &load
}

// watch samples the machine's load, and adds up the nodes' counters over their restarts.
func (r *run) watch(ctx context.Context) {
	totals, last := map[string]int64{}, map[string]map[string]int64{}
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		if s := r.rig.sample(); s != nil {
			r.rec.add(line{Sample: s})
		}
		for _, n := range r.rig.Nodes {
			if counts := n.counters(); counts != nil {
				for name, value := range counts {
					if before := last[n.Name][name]; value >= before {
						value -= before
					}
					totals[name] += value
				}
				last[n.Name] = counts
			}
		}
	}
	r.rec.add(line{Counters: totals})
}

var auditTag = regexp.MustCompile(`tag(\d+)x`)

// finish writes once more to each account in use, and then reads everything through every node.
func (c *client) finish() {
	time.Sleep(3 * time.Second)
	var writers sync.WaitGroup
	var lastPaid atomic.Int64
	for table := plain; table < schema; table++ {
		for position := range positions {
			w := c.newClient()
			writers.Go(func() {
				defer w.close()
				n := c.rig.Nodes[(table*positions+position)%len(c.rig.Nodes)]
				for end := now() + time.Minute; now() < end; time.Sleep(time.Second) {
					if t := w.credit(n, "last", c.slots.take(table, position)); t.Outcome == committed {
						lastPaid.Store(t.ID)
						return
					}
				}
				c.rec.add(line{Incident: &Incident{"D36 D61", fmt.Sprintf("after the faults, %s could not pay account %d for a minute", n.Name, c.slots.current(table, position))}})
			})
		}
	}
	writers.Wait()
	if t := c.credit(c.anyNode(), "last", c.slots.take(plain, 1)); t.Outcome == committed {
		lastPaid.Store(t.ID)
	}
	for _, v := range invariants {
		c.checkInvariant(v, 3)
	}
	const halfDone = `SELECT (SELECT count(*) FROM pg_index WHERE NOT indisvalid) + (SELECT count(*) FROM pg_constraint WHERE NOT convalidated)`
	for end := now() + time.Minute; now() < end; time.Sleep(time.Second) {
		if left, _ := c.count(1, halfDone); left == 0 {
			break
		}
	}
	c.checkInvariant(Invariant{Promise: "D28", Name: halfDone}, 3)

	var final *Final
	for _, n := range c.rig.Nodes {
		var err error
		for try := 0; try == 0 || try < 3 && err != nil; try++ {
			var f *Final
			if f, err = c.readAll(n, final == nil); err == nil && final == nil {
				final = f
			}
		}
		if err != nil {
			c.rec.add(line{Incident: &Incident{"D61", fmt.Sprintf("the final reading through %s failed: %v", n.Name, err)}})
		}
	}
	if final == nil {
		return
	}
	for end := now() + 90*time.Second; now() < end && !final.FeedDone; time.Sleep(time.Second) {
		_, final.FeedDone = c.fed.Load(lastPaid.Load())
	}
	time.Sleep(3 * time.Second)
	c.rec.add(line{Final: final})
}

// sawAll notes every account that has been in use, from one result for each table.
func (c *client) sawAll(t *Txn, next func() rows) {
	for table := plain; table < schema; table++ {
		var accounts []int64
		for position := range positions {
			for account := accountID(table, position, 0); account <= c.slots.current(table, position); account++ {
				accounts = append(accounts, account)
			}
			accounts = append(accounts, accountID(table, position, probeGen))
		}
		t.saw(t.Kind, next(), accounts...)
	}
	t.saw(t.Kind, next(), schemaAccount)
}

func (c *client) readAll(n *node, withRest bool) (*Final, error) {
	sql := []string{"BEGIN READ ONLY"}
	for table := range tableNames {
		sql = append(sql, on(table, rowSQL))
	}
	if withRest {
		sql = append(sql, `SELECT attempt, serial FROM payments`, `SELECT key FROM regionfast.idempotency_keys`, `SELECT job FROM taken`,
			`SELECT statement || coalesce(parameters::text, '') FROM regionfast.audit_log WHERE kind = 'write' AND detail = 'public.audited'`)
		for table := range tableNames {
			sql = append(sql, on(table, `SELECT account, attempt, slot, seen FROM @_entries`))
		}
	}
	t := &Txn{ID: c.ids.Add(1), Kind: "final", Node: n.Name, Style: "text", Start: now(), Outcome: committed}
	results, err := c.query(n, 2*time.Minute, strings.Join(append(sql, "COMMIT"), "; "))
	if t.End = now(); err != nil {
		return nil, err
	}
	next := func() rows { results = results[1:]; return results[0].Rows }
	c.sawAll(t, next)
	c.rec.add(line{Txn: t})
	if !withRest {
		return nil, nil
	}
	f := &Final{Payments: map[int64]int64{}}
	for _, row := range next() {
		f.Payments[integer(row[0])] = integer(row[1])
	}
	for _, row := range next() {
		f.Keys = append(f.Keys, string(row[0]))
	}
	for _, row := range next() {
		f.Jobs = append(f.Jobs, integer(row[0]))
	}
	for _, row := range next() {
		tag := int64(-1)
		if m := auditTag.FindSubmatch(row[0]); m != nil {
			tag = integer(m[1])
		}
		f.Audit = append(f.Audit, tag)
	}
	for range tableNames {
		for _, row := range next() {
			e := Entry{Account: integer(row[0]), Attempt: integer(row[1]), Slot: int(integer(row[2]))}
			if row[3] != nil {
				e.Seen = decimal(row[3]).Text(16)
			}
			f.Entries = append(f.Entries, e)
		}
	}
	return f, nil
}

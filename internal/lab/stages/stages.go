// Package stages divides the CPU profile of a cluster's nodes between the stages of a transfer.
//
// A sample of background work goes to that work, whatever it calls. Any other goes to the innermost frame of its stack
// that a stage owns, so a stage pays for the libraries, allocations and system calls that it uses, but not for the
// other stages that it calls:
//
//	pgwire.(*conn).run → session.(*Session).Run → txn.(*Txn).Commit → codec.Slice → runtime.mallocgc
//	                                          └─ the gateway's
//
// Stages own whole packages wherever they can, so the table outlives a rewrite, and fits the profile of an older build.
package stages

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/google/pprof/profile"
)

// Unassigned is the stage of the samples that no rule matches.
const Unassigned = "Unassigned"

// rule gives a stage the functions that match. Their names lack "regionfast/internal/".
type rule struct {
	stage    string
	function *regexp.Regexp
}

func owns(stage string, patterns ...string) rule {
	return rule{stage, regexp.MustCompile(strings.Join(patterns, "|"))}
}

// background rules apply to any frame of a stack. The first that matches wins.
var background = []rule{
	owns("Go's collector", `^runtime\.(gcBgMark|gcAssistAlloc|bgsweep|bgscavenge|gcStart|_GC)`),
	owns("Measuring", `^runtime/pprof\.profileWriter`, `^net/http\.`, `^github\.com/prometheus/.*Gather`),
	owns("Store: flush and ingest", `pebble.*\(\*DB\)\.(flush|[iI]ngest)`, `^disk/mvcc\..*([iI]ngest|[fF]lush)`),
	owns("Store: compaction", `pebble.*\(\*DB\)\.(compact|runPickedCompaction|collectTableStats)`,
		`pebble.*(drainWriteQueue|cleanupManager|deletepacer)`, `^disk/mvcc\.\(\*Store\)\.(step|finishMerge)`),
	owns("Store: collecting old versions", `^kv/replica.*[cC]ollectGarbage`, `^disk/mvcc\..*\.Collect`,
		`^kv/replica/storage\.\(\*Collector\)\.Run`),
	owns("Log: write and sync", `^kv/replica/logsync\.\(\*\w+\)\.[rR]un`, `^kv/replica\..*syncLog`,
		`^disk/raftlog\.\(\*Log\)\.(Sync|Collect)`),
}

// foreground rules apply to the innermost frame that any of them matches. The first that matches it wins.
var foreground = []rule{
	owns("Witnesses", `^cluster/clock\.\(\*Service\)\.(Witness|testify|takeTestimony|tendRounds)$`),
	owns("Client protocol", `^sql/pgwire[./]`),
	owns("SQL", `^sql[./]`),
	owns("Gateway: transactions, routing", `^kv/(txn|route|admission|ship|retry|cataloglease)[./]`),
	owns("Leaseholder: locks, escrow", `^kv/replica/(participant|peek)[./]`, `^kv/replica\.\(\*shard\)\.request`),
	owns("Store: reads", `^disk/mvcc\.\(\*(Reader|Iter\w*)\)`),
	owns("Store: writes", `^disk/mvcc\.\(\*(Batch|Store|[aA]rena)\)`),
	owns("Raft", `^kv/replica/consensus[./]`, `^go\.etcd\.io/raft`, `^kv/replica\..*(onRaft|stepAppend|raftOwner)`),
	owns("Log: append", `^disk/raftlog[./]`),
	owns("Applying", `^kv/replica/state\.\(\*State\)`, `^kv/replica[./].*\)\.apply`),
	owns("Shards: decoding messages", `^kv/replica\.\(\*shard\)\.(receive|read)`, `^kv/replica/wire[./]`),
	owns("Shards: loop and upkeep", `^kv/replica\.\(\*(shard|Store)\)`, `^kv/replica/(loop|beat)\.`, `^base/workerpool\.`),
	owns("Transport", `^network/transport[./]`, `^cluster/detour\.`),
	owns("Clock, liveness, placement", `^cluster/(clock|liveness|placement|health|membership)\..*([rR]un|[tT]ick|Receive)`),
}

// fallback rules apply in the same way, to a stack that no other rule matches.
var fallback = []rule{
	owns("Shards: loop and upkeep", `^kv/replica[./]`),
	owns("Store: other", `^disk/`, `pebble`),
	owns("Client protocol", `^server/node\.\(\*sqlListener\)`),
	owns("Clock, liveness, placement", `^cluster/`, `^server/core\.`),
	owns("Go's scheduler", `^runtime\.(schedule|mcall|sysmon|mstart|exitsyscall|park_m|goexit0|_System)`),
	owns("Growing stacks", `^runtime\.(newstack|morestack)`),
}

// spread rules apply to any frame, and all that match do. They cut across the stages.
var spread = []rule{
	owns("allocating", `^runtime\.mallocgc$`),
	owns("TLS records", `^crypto/tls\.\(\*halfConn\)\.(en|de)crypt$`),
	owns("system calls", `^internal/runtime/syscall.*Syscall6`, `^runtime\.(futex|usleep|osyield|madvise|write1|read)$`),
}

// Share is a part of a profile's CPU time.
type Share struct {
	Name     string  `json:"name"`
	Fraction float64 `json:"fraction"`
}

// Table is a profile divided in several ways. Each list has its largest share first, except Stages, which has the
// order of the rules.
type Table struct {
	Samples    int64   `json:"samples"`
	Stages     []Share `json:"stages"`     // they sum to one
	Spread     []Share `json:"spread"`     // over the stages
	Packages   []Share `json:"packages"`   // by the innermost package of the product that is not in base/
	Unassigned []Share `json:"unassigned"` // by the outermost function
}

// Divide makes the table of a CPU profile.
func Divide(p *profile.Profile) Table {
	byStage := tally{}
	bySpread := tally{}
	byPackage := tally{}
	unassigned := tally{}
	var total int64
	known := matcher{}
	for _, sample := range p.Sample {
		count := sample.Value[0]
		stack := functionsOf(sample)
		stage := known.stageOf(stack)
		total += count
		byStage[stage] += count
		if stage == Unassigned && len(stack) > 0 {
			unassigned[stack[len(stack)-1].name] += count
		}
		for _, r := range spread {
			if known.anywhere(r, stack) {
				bySpread[r.stage] += count
			}
		}
		if i := slices.IndexFunc(stack, function.countsAsPackage); i >= 0 {
			name, _, _ := strings.Cut(stack[i].name, ".")
			byPackage[name] += count
		}
	}
	table := Table{Samples: total, Stages: byStage.shares(total), Spread: bySpread.shares(total),
		Packages: byPackage.shares(total), Unassigned: unassigned.shares(total)}
	slices.SortFunc(table.Stages, func(a, b Share) int { return cmp.Compare(placeOf(a.Name), placeOf(b.Name)) })
	return table
}

// placeOf returns a stage's row in the table.
func placeOf(stage string) int {
	rules := slices.Concat(foreground, background, fallback, []rule{{stage: Unassigned}})
	return slices.IndexFunc(rules, func(r rule) bool { return r.stage == stage })
}

type function struct {
	name string
	ours bool
}

func (f function) countsAsPackage() bool { return f.ours && !strings.HasPrefix(f.name, "base/") }

// functionsOf returns a sample's stack, the innermost first.
func functionsOf(sample *profile.Sample) (stack []function) {
	for _, location := range sample.Location {
		for _, line := range location.Line {
			name, ours := strings.CutPrefix(line.Function.Name, "regionfast/internal/")
			if first := strings.IndexByte(name, '['); first >= 0 { // type arguments name other packages
				name = name[:first] + name[max(first, strings.LastIndexByte(name, ']'))+1:]
			}
			stack = append(stack, function{name, ours})
		}
	}
	return stack
}

// matcher remembers which rules match which functions, since a profile has each function in many stacks.
type matcher map[match]bool

type match struct {
	pattern  *regexp.Regexp
	function string
}

func (m matcher) matches(r rule, f function) bool {
	key := match{r.function, f.name}
	matched, known := m[key]
	if !known {
		matched = r.function.MatchString(f.name)
		m[key] = matched
	}
	return matched
}

func (m matcher) anywhere(r rule, stack []function) bool {
	return slices.ContainsFunc(stack, func(f function) bool { return m.matches(r, f) })
}

func (m matcher) stageOf(stack []function) string {
	for _, r := range background {
		if m.anywhere(r, stack) {
			return r.stage
		}
	}
	for _, rules := range [][]rule{foreground, fallback} {
		for _, f := range stack {
			for _, r := range rules {
				if m.matches(r, f) {
					return r.stage
				}
			}
		}
	}
	return Unassigned
}

// tally counts samples by a name.
type tally map[string]int64

func (t tally) shares(total int64) (shares []Share) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		shares = append(shares, Share{name, float64(t[name]) / float64(total)})
	}
	slices.SortStableFunc(shares, func(a, b Share) int { return cmp.Compare(b.Fraction, a.Fraction) })
	return shares
}

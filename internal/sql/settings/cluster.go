package settings

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/kv"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// Cluster is the settings that hold for all nodes, which ALTER SYSTEM changes.
type Cluster struct {
	VersionRetention  time.Duration
	ChangeRetention   time.Duration
	SnapshotRetention time.Duration
	KeyRetention      time.Duration // zero: for ever
	DeadNodeDelay     time.Duration
	MergeDelay        time.Duration
	CatchUpRate       int64 // zero: no cap
	GroupCommit       int64 // zero: off
	BalanceLoad       int64 // zero: off
}

// ClusterSetting describes one of them. Its value is kept as the text that was given.
type ClusterSetting struct {
	Name, Default, Description string

	units       map[string]int64 // nil for a setting that is on or off, or "auto" if most says so
	least, most string           // and "0", if that is the default
	field       func(*Cluster) *int64
}

var (
	timeUnits = map[string]int64{"s": 1e9, "min": 60e9, "h": 3600e9, "d": 86400e9}
	sizeUnits = map[string]int64{"kb": 1 << 10, "mb": 1 << 20, "gb": 1 << 30, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30}
)

// ClusterSettings lists them in order of name.
var ClusterSettings = []ClusterSetting{
	{"regionfast.balance_load", "off", "Whether a node that is short of CPU sends SQL clients to the others of its region.",
		nil, "off", "on", func(c *Cluster) *int64 { return &c.BalanceLoad }},
	{"regionfast.catch_up_rate", "0", "The most bytes a second that one node takes in to catch up; 0 is no cap.",
		sizeUnits, "1MB", "100GB", func(c *Cluster) *int64 { return &c.CatchUpRate }},
	{"regionfast.change_retention", "12h", "How far a replication slot or an archive may fall behind before it is lost.",
		timeUnits, "10s", "7d", func(c *Cluster) *int64 { return (*int64)(&c.ChangeRetention) }},
	{"regionfast.dead_node_delay", "5min", "How long a node is away before its replicas are rebuilt in its region.",
		timeUnits, "15s", "30d", func(c *Cluster) *int64 { return (*int64)(&c.DeadNodeDelay) }},
	{"regionfast.group_commit", "on", "Whether contended one-shot transactions run on one node, and commit in groups.",
		nil, "off", "on", func(c *Cluster) *int64 { return &c.GroupCommit }},
	{"regionfast.key_retention", "0", "How long idempotency keys are kept; 0 is for ever. A retry after that commits again.",
		timeUnits, "1h", "36500d", func(c *Cluster) *int64 { return (*int64)(&c.KeyRetention) }},
	{"regionfast.merge_delay", "2min", "How long small neighbouring ranges are cold before they merge.",
		timeUnits, "1s", "365d", func(c *Cluster) *int64 { return (*int64)(&c.MergeDelay) }},
	{"regionfast.snapshot_retention", "6h", "How long a running transaction keeps the versions that it may read.",
		timeUnits, "5min", "7d", func(c *Cluster) *int64 { return (*int64)(&c.SnapshotRetention) }},
	{"regionfast.version_retention", "5min", "How long old versions of rows are kept, and so how far back a session may read.",
		timeUnits, "5min", "7d", func(c *Cluster) *int64 { return (*int64)(&c.VersionRetention) }},
}

// Switch is a setting of the cluster that is kept in the catalog. It is off at first.
type Switch struct{ Name, Description string }

// Switches lists them.
var Switches = []Switch{
	{catalog.AuditSwitch, "Whether logins, changes and operators' commands go into regionfast.audit_log."},
	{catalog.StatementsSwitch, "Whether the nodes count and time statements, for pg_stat_statements."},
}

// IsSwitch reports whether a name is one of Switches.
func IsSwitch(name string) bool {
	return slices.ContainsFunc(Switches, func(s Switch) bool { return s.Name == Fold(name) })
}

// IsClusterWide reports whether only ALTER SYSTEM can set a parameter.
func IsClusterWide(name string) bool { return FindCluster(name) != nil || IsSwitch(name) }

// FindCluster returns the cluster setting with a name, or nil.
func FindCluster(name string) *ClusterSetting {
	for i := range ClusterSettings {
		if Fold(name) == ClusterSettings[i].Name {
			return &ClusterSettings[i]
		}
	}
	return nil
}

// Key is where the setting is kept, unless it has its default. That is among the catalog's keys, so backups have it.
func (s *ClusterSetting) Key() base.Key { return kv.FirstSQLKey + "c" + base.Key(s.Name) }

var quantity = regexp.MustCompile(`^([0-9]{1,9}) ?([a-z]+)$`)

// number returns zero for text that is not a quantity.
func (s *ClusterSetting) number(text string) float64 {
	if s.units == nil {
		if on, _ := Bool(s.Name, text); on {
			return 1
		}
		return 0
	}
	parts := quantity.FindStringSubmatch(strings.ToLower(text))
	if parts == nil {
		return 0
	}
	n, _ := strconv.ParseFloat(parts[1], 64)
	return n * float64(s.units[parts[2]])
}

// Check returns an error unless the text is a value that the setting can have.
func (s *ClusterSetting) Check(text string) error {
	if s.units == nil {
		_, err := Bool(s.Name, text)
		return err
	}
	if n := s.number(text); text == s.Default || s.number(s.least) <= n && n <= s.number(s.most) {
		return nil
	}
	return sqlerr.New(sqlerr.InvalidParameterValue, "invalid value for parameter %q: %q", s.Name, text).
		WithHint("Give a whole number with a unit, from '%s' to '%s'. The default is '%s'.", s.least, s.most, s.Default)
}

// ReadCluster returns the settings, and the text of each of ClusterSettings.
func ReadCluster(ctx context.Context, txn kv.Txn) (c Cluster, texts []string, _ error) {
	ops := make([]kv.Op, len(ClusterSettings))
	for i := range ops {
		ops[i].Key = ClusterSettings[i].Key()
	}
	if err := txn.Do(ctx, ops); err != nil {
		return c, nil, err
	}
	for i, s := range ClusterSettings {
		text := s.Default
		if ops[i].Row != nil {
			text = string(ops[i].Row)
		}
		*s.field(&c), texts = int64(s.number(text)), append(texts, text)
	}
	return c, texts, nil
}

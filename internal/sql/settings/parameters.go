package settings

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/charset"
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
	"regionfast/internal/sql/types/datetime"
)

// The version of PostgreSQL that we behave as.
const (
	Version       = "15.0"
	versionNumber = "150000"
)

// The parameters that belong to a transaction. The session keeps their values itself.
const (
	IdempotencyKey = "regionfast.idempotency_key"
	ReadOnly       = "transaction_read_only"
)

// MaxStaleness lets a transaction that only reads do so at a nearby replica.
const MaxStaleness = "regionfast.max_staleness"

// OrderOpenDraws keeps the values of a sequence in order even between transactions that are both still open. That costs each
// statement a wait if several regions draw: see journal/sequences-by-region.md.
const OrderOpenDraws = "regionfast.order_open_draws"

func orderOpenDraws(v *Values, name, text string) (string, error) {
	on, err := Bool(name, text)
	v.UnorderedOpenDraws = !on
	return OnOff(on), err
}

// LateUniqueChecks lets a statement of a transaction block leave the check of a new unique key to the commit. That spares
// an ORM a trip for each INSERT whose keys are far away. It is off because the statement may then succeed on a key that is
// taken. Turn it on for an application that does nothing outside the database before its COMMIT, and that expects 23505 at
// any statement: see journal/unique-keys-at-once.md.
const LateUniqueChecks = "regionfast.late_unique_checks"

func lateUniqueChecks(v *Values, name, text string) (_ string, err error) {
	v.ChecksKeysLate, err = Bool(name, text)
	return OnOff(v.ChecksKeysLate), err
}

// AsOf makes a session read the past. The session turns a time into an LSN before it sets this.
const AsOf = "regionfast.as_of"

func asOf(v *Values, _, text string) (string, error) {
	if text == "" {
		v.AsOf = 0
		return "", nil
	}
	lsn, err := types.LSN.Parse(nil, text)
	v.AsOf = base.Timestamp(lsn.Int())
	return text, err
}

// ReplicationRole, as "replica", turns off triggers and foreign keys. The session lets only a superuser set it.
const ReplicationRole = "session_replication_role"

func replicationRole(v *Values, name, text string) (string, error) {
	text = Fold(text)
	if text != "origin" && text != "local" && text != "replica" {
		return "", invalid(name, text)
	}
	v.AsReplica = text == "replica"
	return text, nil
}

// LogMinDuration has the node log the statements that take so long. Only a superuser may set it.
const LogMinDuration = "log_min_duration_statement"

func logMinDuration(v *Values, name, text string) (string, error) {
	if strings.TrimSpace(text) == "-1" {
		v.LogMinDuration = -1
		return "-1", nil
	}
	return duration(func(v *Values) *time.Duration { return &v.LogMinDuration })(v, name, text)
}

// LogLockWaits has the node log each wait for a lock that outlasts deadlock_timeout. Only a superuser may set it.
const LogLockWaits = "log_lock_waits"

func logLockWaits(v *Values, name, text string) (_ string, err error) {
	v.logLockWaits, err = Bool(name, text)
	return OnOff(v.logLockWaits), err
}

// LogLockWaitsAfter returns after how long a wait for a lock is logged, or zero if none is.
func (v *Values) LogLockWaitsAfter() time.Duration {
	if !v.logLockWaits {
		return 0
	}
	return max(v.deadlockTimeout, time.Millisecond)
}

// ChoosesWhatIsLogged reports whether a parameter, in lower case, is one of those that do.
func ChoosesWhatIsLogged(name string) bool {
	return name == LogMinDuration || name == LogLockWaits || name == "deadlock_timeout"
}

// BuiltIn yields each parameter that a session may set, with the value that it has if nobody does.
func BuiltIn(yield func(name, value string) bool) {
	for _, p := range parameters {
		if p.apply != nil && !yield(p.name, p.initial) {
			return
		}
	}
}

var parameters = []parameter{
	{AsOf, "", false, asOf},
	{MaxStaleness, "0", false, duration(func(v *Values) *time.Duration { return &v.MaxStaleness })},
	{IdempotencyKey, "", false, nil},
	{OrderOpenDraws, "on", false, orderOpenDraws},
	{LateUniqueChecks, "off", false, lateUniqueChecks},
	{ReadOnly, "off", false, nil},
	{"statement_timeout", "0", false, duration(func(v *Values) *time.Duration { return &v.StatementTimeout })},
	{"lock_timeout", "0", false, duration(func(v *Values) *time.Duration { return &v.LockTimeout })},
	{"idle_in_transaction_session_timeout", "0", false, duration(func(v *Values) *time.Duration { return &v.IdleTimeout })},
	{"tcp_keepalives_idle", strconv.Itoa(defaultIdle), false,
		keepaliveSeconds(defaultIdle, func(t *TCP) *time.Duration { return &t.Idle })},
	{"tcp_keepalives_interval", strconv.Itoa(defaultInterval), false,
		keepaliveSeconds(defaultInterval, func(t *TCP) *time.Duration { return &t.Interval })},
	{"tcp_keepalives_count", strconv.Itoa(defaultCount), false, keepaliveCount},
	{"tcp_user_timeout", "0", false, userTimeout},
	{LogMinDuration, "-1", false, logMinDuration},
	{LogLockWaits, "off", false, logLockWaits},
	{"deadlock_timeout", "1s", false, duration(func(v *Values) *time.Duration { return &v.deadlockTimeout })},
	{"search_path", `"$user", public`, false, searchPath},
	{"TimeZone", "UTC", true, timeZone},
	{"DateStyle", "ISO, MDY", true, dateStyle},
	{ReplicationRole, "origin", false, replicationRole},
	{"IntervalStyle", "postgres", true, intervalStyle},
	{"default_transaction_read_only", "off", true, defaultReadOnly},
	{"client_min_messages", "notice", false, minMessages},
	{"application_name", "", true, application},
	{"client_encoding", "UTF8", true, clientEncoding},

	// Every transaction is serializable, whatever it asks for.
	{"default_transaction_isolation", "serializable", false, defaultIsolation},
	{"transaction_isolation", "serializable", false, isolation},
	{"default_transaction_deferrable", "off", false, boolean},
	{"transaction_deferrable", "off", false, boolean},

	// These accept only what we do.
	{"standard_conforming_strings", "on", true, only("on", "true")},
	{"bytea_output", "hex", false, only("hex")},
	{"array_nulls", "on", false, only("on", "true")},
	{"backslash_quote", "safe_encoding", false, only("safe_encoding")},
	{"default_tablespace", "", false, only("", `""`, "pg_default")},
	{"default_table_access_method", "heap", false, only("heap")},
	{"default_with_oids", "off", false, only("off", "false")},
	{"role", "none", false, role},
	{"transaction_timeout", "0", false, only("0")},
	{"idle_session_timeout", "0", false, only("0")},
	{"password_encryption", "scram-sha-256", false, only("scram-sha-256")},
	{"extra_float_digits", "1", false, floatDigits},
	{"lc_monetary", "C", false, only("C")},
	{"lc_numeric", "C", false, only("C")},
	{"lc_time", "C", false, only("C")},
	{"lc_messages", "C", false, only("C")},
	{"plpgsql.check_asserts", "on", false, only("on", "true")},
	{"plpgsql.extra_errors", "none", false, only("none")},
	{"plpgsql.extra_warnings", "none", false, only("none")},
	{"plpgsql.print_strict_params", "off", false, only("off", "false")},
	{"plpgsql.variable_conflict", "error", false, only("error")},

	// These change no result here. A commit is always synchronous.
	{"synchronous_commit", "on", false, anything},
	{"check_function_bodies", "on", false, boolean},
	{"escape_string_warning", "on", false, boolean},
	{"row_security", "on", false, boolean},
	{"synchronize_seqscans", "on", false, boolean},
	{"xmloption", "content", false, anything},
	{"jit", "off", false, boolean},
	{"default_toast_compression", "pglz", false, anything},
	{"work_mem", "4MB", false, anything},
	{"maintenance_work_mem", "64MB", false, anything},
	{"plan_cache_mode", "auto", false, anything},
	{"max_parallel_workers_per_gather", "0", false, anything},
	{"enable_seqscan", "on", false, boolean},
	{"enable_indexscan", "on", false, boolean},
	{"enable_bitmapscan", "on", false, boolean},
	{"enable_hashjoin", "on", false, boolean},
	{"enable_mergejoin", "on", false, boolean},
	{"enable_nestloop", "on", false, boolean},
	{"enable_async_append", "on", false, boolean},
	{"enable_gathermerge", "on", false, boolean},
	{"enable_hashagg", "on", false, boolean},
	{"enable_incremental_sort", "on", false, boolean},
	{"enable_indexonlyscan", "on", false, boolean},
	{"enable_material", "on", false, boolean},
	{"enable_memoize", "on", false, boolean},
	{"enable_parallel_append", "on", false, boolean},
	{"enable_parallel_hash", "on", false, boolean},
	{"enable_partition_pruning", "on", false, boolean},
	{"enable_partitionwise_aggregate", "off", false, boolean},
	{"enable_partitionwise_join", "off", false, boolean},
	{"enable_sort", "on", false, boolean},
	{"enable_tidscan", "on", false, boolean},
	{"parallel_leader_participation", "on", false, boolean},
	{"geqo", "on", false, boolean},
	{"constraint_exclusion", "partition", false, anything},
	{"cpu_index_tuple_cost", "0.005", false, anything},
	{"cpu_operator_cost", "0.0025", false, anything},
	{"cpu_tuple_cost", "0.01", false, anything},
	{"cursor_tuple_fraction", "0.1", false, anything},
	{"default_statistics_target", "100", false, anything},
	{"effective_cache_size", "4GB", false, anything},
	{"effective_io_concurrency", "1", false, anything},
	{"force_parallel_mode", "off", false, anything},
	{"from_collapse_limit", "8", false, anything},
	{"geqo_threshold", "12", false, anything},
	{"hash_mem_multiplier", "2", false, anything},
	{"jit_above_cost", "100000", false, anything},
	{"join_collapse_limit", "8", false, anything},
	{"max_parallel_maintenance_workers", "0", false, anything},
	{"max_parallel_workers", "0", false, anything},
	{"min_parallel_index_scan_size", "512kB", false, anything},
	{"min_parallel_table_scan_size", "8MB", false, anything},
	{"parallel_setup_cost", "1000", false, anything},
	{"parallel_tuple_cost", "0.1", false, anything},
	{"random_page_cost", "4", false, anything},
	{"seq_page_cost", "1", false, anything},
	{"temp_buffers", "8MB", false, anything},

	{"server_version", Version, true, nil},
	{"server_version_num", versionNumber, false, nil},
	{"server_encoding", "UTF8", true, nil},
	{"integer_datetimes", "on", true, nil},
	{"in_hot_standby", "off", true, nil},
	{"is_superuser", "on", true, nil},
	{"session_authorization", "admin", true, nil},
	{"lc_collate", "C", false, nil},
	{"lc_ctype", "C.UTF-8", false, nil},
	{"max_identifier_length", "63", false, nil},
	{"max_index_keys", "32", false, nil},
	{"wal_level", "logical", false, nil},
	{"wal_sender_timeout", "1min", false, nil},
	{"max_replication_slots", "64", false, nil},
	{"max_wal_senders", "64", false, nil},
	{"data_directory_mode", "0700", false, nil},
	{"max_prepared_transactions", "0", false, nil},
}

func invalid(name, text string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, "invalid value for parameter %q: %q", name, text)
}

func anything(_ *Values, _, text string) (string, error) { return text, nil }

func application(v *Values, _, text string) (string, error) {
	v.Application = text
	return text, nil
}

func intervalStyle(v *Values, name, text string) (string, error) {
	v.IntervalStyle = Fold(text)
	if !slices.Contains([]string{"postgres", "postgres_verbose", "iso_8601"}, v.IntervalStyle) {
		return "", sqlerr.Unsupported("setting %s to %q", name, text)
	}
	return v.IntervalStyle, nil
}

var dateOrders = map[string]datetime.DateOrder{
	"mdy": datetime.MonthFirst, "us": datetime.MonthFirst, "default": datetime.MonthFirst, "ymd": datetime.YearFirst,
	"dmy": datetime.DayFirst, "euro": datetime.DayFirst, "european": datetime.DayFirst,
}

// dateStyle accepts any order of a date's parts in input. Output is always ISO.
func dateStyle(v *Values, name, text string) (string, error) {
	for word := range strings.SplitSeq(Fold(text), ",") {
		word = strings.TrimSpace(word)
		if order, ok := dateOrders[word]; ok {
			v.DateOrder = order
		} else if word != "iso" {
			return "", sqlerr.Unsupported("setting %s to %q", name, text).WithHint("Dates are always shown as ISO.")
		}
	}
	return "ISO, " + [...]string{"MDY", "DMY", "YMD"}[v.DateOrder], nil
}

// only accepts one value, under several spellings.
func only(spellings ...string) func(*Values, string, string) (string, error) {
	return func(_ *Values, name, text string) (string, error) {
		if !slices.ContainsFunc(spellings, func(s string) bool { return Fold(s) == Fold(text) }) {
			return "", sqlerr.Unsupported("setting %s to %q", name, text).WithHint("It is always %q.", spellings[0])
		}
		return spellings[0], nil
	}
}

// Bool reads the value of a parameter that is on or off.
func Bool(name, text string) (bool, error) {
	v, err := types.Bool.Parse(new(types.Env), text)
	if err != nil {
		return false, sqlerr.New(sqlerr.InvalidParameterValue, "parameter %q requires a Boolean value", name)
	}
	return v.Bool(), nil
}

// OnOff spells such a value.
func OnOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func boolean(_ *Values, name, text string) (string, error) {
	on, err := Bool(name, text)
	return OnOff(on), err
}

func defaultReadOnly(v *Values, name, text string) (_ string, err error) {
	v.DefaultReadOnly, err = Bool(name, text)
	return OnOff(v.DefaultReadOnly), err
}

// Level says how often a level of isolation takes a snapshot in PostgreSQL.
type Level uint8

// The levels.
const (
	OneSnapshot Level = iota + 1
	SnapshotPerStatement
	// Unnamed is the level of a transaction whose client has asked for none. No parameter has it.
	Unnamed
)

// LevelOf reads the value of a parameter.
func LevelOf(name, text string) (Level, error) {
	switch Fold(text) {
	case "serializable", "repeatable read":
		return OneSnapshot, nil
	case "read committed", "read uncommitted":
		return SnapshotPerStatement, nil
	}
	return 0, invalid(name, text)
}

func isolation(_ *Values, name, text string) (string, error) {
	_, err := LevelOf(name, text)
	return "serializable", err
}

func defaultIsolation(v *Values, name, text string) (_ string, err error) {
	v.DefaultIsolation, err = LevelOf(name, text)
	return "serializable", err
}

// floatDigits accepts the values that ask for the shortest exact form.
func floatDigits(v *Values, name, text string) (string, error) {
	if text == "2" || text == "3" {
		return text, nil
	}
	return only("1")(v, name, text)
}

func minMessages(v *Values, name, text string) (string, error) {
	text = Fold(text)
	level := slices.Index([]string{"error", "warning", "notice", "log", "debug", "debug1", "debug2", "debug3", "debug4", "debug5"}, text)
	if level < 0 {
		return "", invalid(name, text)
	}
	v.HideWarnings = level < 1
	v.HideNotices = level < 2
	return text, nil
}

func searchPath(v *Values, name, text string) (string, error) {
	path, ok := catalog.SplitNames(text, ',')
	if !ok {
		return "", invalid(name, text)
	}
	v.SearchPath = text
	v.Path = path
	return text, nil
}

func timeZone(v *Values, _, text string) (_ string, err error) {
	if v.Zone, err = types.LoadZone(text); err != nil {
		return "", err
	}
	return v.Zone.String(), nil
}

var units = []struct {
	name string
	size time.Duration
}{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond}, {"us", time.Microsecond}, {"", 0}}

// wholeUnits reads a length of time, and rounds it to the parameter's own unit, which a bare number is in.
func wholeUnits(name, text string, own time.Duration) (int64, error) {
	trimmed := strings.TrimSpace(text)
	digits := strings.TrimRight(trimmed, "abcdefghijklmnopqrstuvwxyz")
	n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	whole := math.NaN()
	for _, unit := range units {
		if err == nil && unit.name == trimmed[len(digits):] {
			whole = math.Round(n * float64(cmp.Or(unit.size, own)) / float64(own))
		}
	}
	if !(whole >= 0 && whole <= math.MaxInt32) {
		return 0, invalid(name, text)
	}
	return int64(whole), nil
}

// duration is a parameter in whole milliseconds, with an optional unit.
func duration(field func(*Values) *time.Duration) func(*Values, string, string) (string, error) {
	return func(v *Values, name, text string) (string, error) {
		ms, err := wholeUnits(name, text, time.Millisecond)
		if err != nil {
			return "", err
		}
		d := time.Duration(ms) * time.Millisecond
		*field(v) = d
		for _, unit := range units {
			if d > 0 && d%unit.size == 0 {
				return strconv.FormatInt(int64(d/unit.size), 10) + unit.name, nil
			}
		}
		return "0", nil
	}
}

func clientEncoding(v *Values, name, text string) (string, error) {
	encoding, found := charset.Find(text)
	if !found {
		return "", sqlerr.Unsupported("setting %s to %q", name, text).WithHint(charset.Hint)
	}
	v.Encoding = encoding
	return encoding.String(), nil
}

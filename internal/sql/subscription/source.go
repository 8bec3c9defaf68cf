package subscription

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/sqlerr"
)

// This file is the connections to the source, and the questions that are asked there.

const connectTimeout = 10 * time.Second

// sourceSettings make the text of values exact, whatever the source's defaults are. wal_sender_timeout frees the
// slot soon after a worker's region has gone silent. A marker's commit waits for the source's disk, and for no standby.
var sourceSettings = map[string]string{
	"client_encoding": "UTF8", "datestyle": "ISO", "intervalstyle": "postgres", "extra_float_digits": "3",
	"bytea_output": "hex", "search_path": "", "standard_conforming_strings": "on", "row_security": "off",
	"statement_timeout": "0", "idle_in_transaction_session_timeout": "0", "wal_sender_timeout": "10s",
	"synchronous_commit": "local",
}

// libpqOnly is the options that pgconn would take for settings of the server. Its connections have keepalives anyway.
var libpqOnly = []string{
	"keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout",
	"fallback_application_name", "sslcompression", "replication",
}

func parseConnection(text string) (*pgconn.Config, error) {
	config, err := pgconn.ParseConfig(text)
	if err != nil { // which quotes the string
		return nil, sqlerr.New(sqlerr.SyntaxError, "invalid connection string syntax").
			WithHint("Any file that it names must be on every node.")
	}
	return config, nil
}

// source is one connection to the publisher.
type source struct{ *pgconn.PgConn }

// connect opens a connection that takes SQL, and if replication is set the commands of that protocol too.
func connect(ctx context.Context, connection, name string, replication bool) (source, error) {
	config, err := parseConnection(connection)
	if err != nil {
		return source{}, err
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	params := config.RuntimeParams
	maps.DeleteFunc(params, func(name, _ string) bool { return slices.Contains(libpqOnly, name) })
	maps.Copy(params, sourceSettings)
	params["application_name"] = cmp.Or(params["application_name"], name)
	if replication {
		params["replication"] = "database"
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return source{}, sourceError(ctx, "could not connect to the publisher", err)
	}
	return source{conn}, nil
}

func sourceError(ctx context.Context, what string, err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or[error](ctx.Err(), sqlerr.New(sqlerr.ConnectionFailure, "%s: %v", what, err))
}

func (s source) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = s.Close(ctx) // the socket is closed in any case
}

// query returns the rows of the last of some statements.
func (s source) query(ctx context.Context, sql string) ([][][]byte, error) {
	results, err := s.Exec(ctx, sql).ReadAll()
	if err != nil || len(results) == 0 {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}

// ask returns the rows of a query. A column goes into the field of T that has its name.
func ask[T any](ctx context.Context, s source, sql string) ([]T, error) {
	rows, err := s.query(ctx, "SELECT to_json(q) FROM ("+sql+") q")
	answers := make([]T, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = json.Unmarshal(rows[i][0], &answers[i])
	}
	return answers, sourceError(ctx, "could not query the publisher", err)
}

func literal(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// list spells each of some items, with commas between.
func list[T any](items []T, spell func(T) string) string { return joined(items, ", ", spell) }

func joined[T any](items []T, separator string, spell func(T) string) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = spell(item)
	}
	return strings.Join(texts, separator)
}

type tableName struct{ Schema, Name string }

func (n tableName) String() string { return n.Schema + "." + n.Name }
func (n tableName) quoted() string {
	return catalog.QuoteAlways(n.Schema) + "." + catalog.QuoteAlways(n.Name)
}

// published is a table as some publications send it.
type published struct {
	tableName
	OID         uint32
	Partitioned bool
	Columns     []string
	Filter      string // a condition, or empty for all rows
}

// publishedQuery reads attnames and rowfilter through JSON, since servers before version 15 lack them. Before
// version 18 no generated column is sent, even if attnames has it.
const publishedQuery = `
	SELECT DISTINCT t.schemaname AS schema, t.tablename AS name, c.oid::int8, c.relkind = 'p' AS partitioned,
		to_jsonb(t) ->> 'rowfilter' AS filter,
		ARRAY(SELECT attname FROM pg_attribute
			WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
				AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
				AND coalesce(to_jsonb(t) -> 'attnames' ? attname, true)
			ORDER BY attnum) AS columns
	FROM pg_publication_tables t
	JOIN pg_namespace n ON n.nspname = t.schemaname
	JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
	WHERE t.pubname IN (%[1]s) AND NOT EXISTS (
		SELECT FROM pg_partition_ancestors(c.oid) a WHERE a.relid <> c.oid AND a.relid::text IN (
			SELECT format('%%I.%%I', schemaname, tablename) FROM pg_publication_tables WHERE pubname IN (%[1]s)))`

// tables returns what the publications send. A partition is left out if one of them sends it under its root's name.
func (s source) tables(ctx context.Context, publications []string) (map[tableName]published, error) {
	rows, err := ask[published](ctx, s, fmt.Sprintf(publishedQuery, list(publications, literal)))
	if err != nil {
		return nil, err
	}
	tables := map[tableName]published{}
	for _, t := range rows {
		switch other, seen := tables[t.tableName]; {
		case !seen:
		case !slices.Equal(other.Columns, t.Columns):
			return nil, sqlerr.New(sqlerr.FeatureNotSupported,
				"cannot use different column lists for table %q in different publications", t.tableName)
		case other.Filter == "" || t.Filter == "":
			t.Filter = ""
		default:
			t.Filter = "(" + other.Filter + ") OR (" + t.Filter + ")"
		}
		tables[t.tableName] = t
	}
	return tables, nil
}

// missingPublications returns those of some publications that the source lacks.
func (s source) missingPublications(ctx context.Context, names []string) ([]string, error) {
	type publication struct{ Pubname string }
	present, err := ask[publication](ctx, s, "SELECT pubname FROM pg_publication")
	isPresent := func(name string) bool { return slices.Contains(present, publication{name}) }
	return slices.DeleteFunc(slices.Clone(names), isPresent), err
}

// createSlot returns where a new slot begins. A temporary one exports its snapshot, until the connection is used again.
func (s source) createSlot(ctx context.Context, name string, temporary bool) (start lsn, snapshot string, _ error) {
	options := pglogrepl.CreateReplicationSlotOptions{Temporary: temporary, SnapshotAction: "NOEXPORT_SNAPSHOT"}
	if temporary {
		options.SnapshotAction = "EXPORT_SNAPSHOT"
	}
	made, err := pglogrepl.CreateReplicationSlot(ctx, s.PgConn, catalog.QuoteAlways(name), "pgoutput", options)
	if err == nil {
		start, err = pglogrepl.ParseLSN(made.ConsistentPoint)
	}
	return start, made.SnapshotName, sourceError(ctx, fmt.Sprintf("could not create replication slot %q", name), err)
}

// dropSlot waits until nobody reads a slot, and drops it.
func (s source) dropSlot(ctx context.Context, name string) (existed bool, _ error) {
	options := pglogrepl.DropReplicationSlotOptions{Wait: true}
	err := pglogrepl.DropReplicationSlot(ctx, s.PgConn, catalog.QuoteAlways(name), options)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == string(sqlerr.UndefinedObject) {
		return false, nil
	}
	return true, sourceError(ctx, fmt.Sprintf("could not drop replication slot %q on publisher", name), err)
}

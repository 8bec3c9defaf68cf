package subscription_test

import (
	"strings"
	"testing"

	"regionfast/internal/sql/subscription"
)

// The schema v18 gives the two answers in which PostgreSQL 18 differs, with publish_generated_columns = stored.
func TestTheCopyTakesAGeneratedColumnIfTheStreamHasIt(t *testing.T) {
	t.Parallel()
	p := startSource(t)
	p.from.must(`CREATE TABLE t (net int, gross int GENERATED ALWAYS AS (net * 2) STORED); CREATE PUBLICATION p FOR TABLE t;
		CREATE SCHEMA v18; CREATE FUNCTION v18.current_setting(text) RETURNS text RETURN '180000';
		CREATE VIEW v18.pg_publication_tables AS
			SELECT pubname, schemaname, tablename, '{net,gross}'::name[] AS attnames FROM pg_publication_tables`)
	for path, want := range map[string]string{"pg_catalog": "net", "v18, pg_catalog": "net gross"} {
		columns, err := subscription.PublishedColumns(t.Context(), p.from.dsn, "SET search_path = "+path, "t")
		if got := strings.Join(columns, " "); got != want {
			t.Errorf("with %s the copy takes %q, and not %q (%v)", path, got, want, err)
		}
	}
}

package subscription_test

import (
	"fmt"
	"strings"
	"testing"
)

// onward returns a new database at the source, with some tables. It is to subscribe to the cluster.
func (p *pair) onward(name, tables string) database {
	p.from.must("CREATE DATABASE " + name)
	d := database{p.T, p.from.dsn + "&dbname=" + name}
	d.must(tables)
	return d
}

// A trigger at each end logs the changes, and the two logs must have the same ones.
func TestTheFeedOfASubscribedTableHasEveryChangeAsItWasMade(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	const tables = `CREATE TABLE keyed (id int PRIMARY KEY, n int); CREATE TABLE keyless (id int, n int);
		CREATE TABLE numbered (id int PRIMARY KEY, n int, number int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE ranked (id int PRIMARY KEY, n int UNIQUE); CREATE TABLE last (id int);
		ALTER TABLE keyless REPLICA IDENTITY FULL`
	p.both(tables)
	onward := p.onward("onward", tables)
	logging := `CREATE TABLE log (change text); CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF OLD.id <> NEW.id AND TG_TABLE_NAME <> 'keyless' THEN -- as a feed sends an update of a key
			INSERT INTO public.log VALUES (TG_TABLE_NAME || ' DELETE ' || OLD), (TG_TABLE_NAME || ' INSERT ' || NEW);
		ELSE
			INSERT INTO public.log VALUES (concat_ws(' ', TG_TABLE_NAME, TG_OP, OLD, NEW));
		END IF;
		RETURN NULL; END$$;`
	var statements []string
	for _, table := range []string{"keyed", "keyless", "numbered", "ranked"} {
		logging += fmt.Sprintf(`CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON %[1]s FOR EACH ROW
			EXECUTE FUNCTION log(); ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER log;`, table)
		for _, statement := range []string{
			"INSERT INTO @ VALUES (#, #) ON CONFLICT DO NOTHING", "INSERT INTO @ VALUES (#, 0) ON CONFLICT DO NOTHING",
			"UPDATE @ SET n = # WHERE id = #", "UPDATE @ SET id = # WHERE n = #", "DELETE FROM @ WHERE id = #",
			"UPDATE @ SET n = # WHERE ctid = (SELECT min(ctid) FROM @)",
		} {
			statements = append(statements, strings.ReplaceAll(statement, "@", table))
		}
	}
	p.from.must(logging + "CREATE PUBLICATION p FOR TABLE keyed, keyless, numbered, ranked, last")
	onward.must(logging)
	p.subscribe()
	p.to.must("CREATE PUBLICATION p FOR ALL TABLES")
	onward.must("CREATE SUBSCRIPTION onward CONNECTION '" + p.to.dsn + "' PUBLICATION p WITH (copy_data = false)")
	stop := p.writeAtRandom(6, statements...)
	p.from.await("SELECT count(*) > 1500 FROM log")
	stop()
	p.from.must("INSERT INTO last VALUES (1)")
	p.compare("keyed", "keyless", "numbered", "ranked")
	onward.await("SELECT EXISTS (TABLE last)")
	p.expectSame(onward, p.from, "log")
}

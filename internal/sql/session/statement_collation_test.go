package session

import "testing"

func TestOnlyASCIIHasCasesInADatabaseWhoseCtypeIsC(t *testing.T) {
	admin, _ := open(t)
	const ask = `SELECT lower('ÉA'), lower('ÉA' COLLATE "default"), 'é' ~ '\w' OR '"É"' @? '$ ? (@ like_regex "é" flag "i")',
		current_setting('lc_ctype'), datctype FROM pg_database WHERE datname = current_database()`
	for options, want := range map[string]string{
		"LC_CTYPE 'C'":                  "Éa|Éa|f|C|C; SELECT 1",
		"LOCALE 'C'":                    "Éa|Éa|f|C|C; SELECT 1",
		"LC_COLLATE 'C'":                "éa|éa|t|C.UTF-8|C.UTF-8; SELECT 1",
		"LOCALE 'C' LC_CTYPE 'C.UTF-8'": "éa|éa|t|C.UTF-8|C.UTF-8; SELECT 1",
	} {
		admin.must("CREATE DATABASE other TEMPLATE template0 " + options)
		c := conn{t: t, out: new(recorder)}
		var err error
		c.Session, err = admin.engine.NewSession(t.Context(), map[string]string{"user": "admin", "database": "other"}, c.out)
		if err != nil {
			t.Fatal(err)
		}
		c.expect(ask, want)
		c.Close()
		admin.must("DROP DATABASE other")
	}
}

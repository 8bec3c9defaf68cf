#!/usr/bin/env bash
# Tests real PostgreSQL clients against a node, and compares generated queries with PostgreSQL's answers.
#
#   clients/run.sh [CHECK...]      the named checks, or all but debezium, which installs a great deal
#   clients/run.sh --install       installs what they need, and runs none
#
# It builds and starts a node of its own, unless REGIONFAST_SQL and REGIONFAST_HTTP name one. It needs Python, Node.js,
# a JDK and Maven, and installs the clients into clients/.installed. It needs PostgreSQL 15 (PG_BIN), Chromium and
# Ruby's Active Record too, and installs those if it is run as root on Debian.
set -euo pipefail
cd "$(dirname "$0")"
here=$PWD installed=$PWD/.installed work=$(mktemp -d)
PG_BIN=${PG_BIN:-/usr/lib/postgresql/15/bin}
export PATH=$installed/python/bin:$PG_BIN:$PATH NODE_PATH=$installed/node_modules CLASSPATH=$installed/jars/*
export PGUSER=admin PGTZ=UTC PYTHONDONTWRITEBYTECODE=1

install() {
  PG_BIN=$PG_BIN ../.ci/postgres
  command -v chromium >/dev/null || { apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -qqy chromium; }
  if ! ruby -e 'gem "activerecord"; gem "pg"' 2>/dev/null; then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qqy ruby ruby-activerecord ruby-pg
  fi
  local wanted
  wanted=$(cat python/requirements.txt node/package.json java/pom.xml | cksum)
  [ "$(cat "$installed/done" 2>/dev/null)" = "$wanted" ] && return
  rm -rf "$installed" && mkdir "$installed" && cp node/package.json "$installed"
  local jobs=()
  { python3 -m venv "$installed/python" && "$installed/python/bin/pip" install -q -r python/requirements.txt; } & jobs+=($!)
  npm install --silent --prefix "$installed" & jobs+=($!)
  mvn -q -B -f java/pom.xml dependency:copy-dependencies -DoutputDirectory="$installed/jars" & jobs+=($!)
  for job in "${jobs[@]}"; do wait "$job"; done
  echo "$wanted" >"$installed/done"
}

free_port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }

start_node() {
  (cd .. && go build -o bin/regionfast ./cmd/regionfast)
  REGIONFAST_SQL=127.0.0.1:$(free_port) REGIONFAST_HTTP=127.0.0.1:$(free_port)
  REGIONFAST_WITNESS_DIR=$work ../bin/regionfast start --data "$work/data" --sql "$REGIONFAST_SQL" \
    --listen "127.0.0.1:$(free_port)" --http "$REGIONFAST_HTTP" 2>"$work/node.log" &
  node=$!
}

# PostgreSQL refuses to run as root.
as_postgres() { if [ "$(id -u)" = 0 ]; then (cd / && runuser -u postgres -- "$@"); else "$@"; fi; }

start_postgres() {
  chmod 755 "$work" && mkdir -m 777 "$work/postgres"
  postgres_port=$(free_port)
  as_postgres "$PG_BIN/initdb" -N -D "$work/postgres/data" -U admin -A trust -E UTF8 --lc-collate=C --lc-ctype=C.UTF-8
  as_postgres "$PG_BIN/pg_ctl" -D "$work/postgres/data" -l "$work/postgres/log" -w start \
    -o "-p $postgres_port -h 127.0.0.1 -k $work/postgres -c fsync=off"
}

stop() {
  if [ -n "${node:-}" ]; then kill "$node" && wait "$node" || true; fi
  if [ -n "${postgres_port:-}" ]; then as_postgres "$PG_BIN/pg_ctl" -s -D "$work/postgres/data" -m immediate stop || true; fi
  rm -rf "$work"
}
trap stop EXIT

sql() { psql -X -q -v ON_ERROR_STOP=1 "$@"; }
on_postgres() { PGHOST=127.0.0.1 PGPORT=$postgres_port "$@"; }
jdbc_url() { echo "jdbc:postgresql://$PGHOST:$PGPORT/$PGDATABASE?user=$PGUSER"; }
load_into_postgres() { on_postgres sql -d postgres -c "CREATE DATABASE $PGDATABASE" -c "\\c $PGDATABASE" -f "$1"; }

both_describe_alike() {
  on_postgres sql -A -f psql/describe.sql >"$work/theirs"
  sql -A -f psql/describe.sql >"$work/ours"
  diff "$work/theirs" "$work/ours"
}

# Each check has an empty database, and passes if it ends well.

check_psql() {
  sql -f psql/ledger.sql
  load_into_postgres psql/ledger.sql
  both_describe_alike
  sql -A -c '\l' -c '\dn' -c '\du' -c '\d' -c '\dt+' -c '\dp' >"$work/lists"
  grep "^$PGDATABASE|admin|UTF8" "$work/lists"
}

# A dump of either system, loaded into the other, looks like the original.
check_dump_from_postgres() {
  load_into_postgres psql/ledger.sql
  on_postgres pg_dump | sql
  both_describe_alike
}

check_pg_dump() {
  sql -f psql/ledger.sql
  pg_dump >"$work/dump.sql"
  load_into_postgres "$work/dump.sql"
  both_describe_alike
  sql -c "CREATE DATABASE again_$PGDATABASE" -c "\\c again_$PGDATABASE" -f "$work/dump.sql"
}

# Objects that need each other in every way that they can are dumped in an order that loads, with their owners and
# privileges. The original on PostgreSQL, the dump on either system, and a dump of that dump all behave alike.
check_dump_order() {
  local roles='CREATE ROLE bookkeeper; CREATE USER "the app"' copy
  sql -c "$roles" -f psql/tangle.sql -c 'GRANT INSERT ON regionfast.idempotency_keys TO "the app"'
  on_postgres sql -d postgres -c "$roles"
  load_into_postgres psql/tangle.sql
  pg_dump >"$work/dump.sql"
  on_postgres pg_dump >"$work/their_dump.sql"
  on_postgres sql -A -f psql/tangle_check.sql >"$work/original"
  PGDATABASE=loaded_$PGDATABASE load_into_postgres "$work/dump.sql"
  on_postgres sql -d "loaded_$PGDATABASE" -A -f psql/tangle_check.sql | diff "$work/original" -
  sql -c "CREATE DATABASE ours_$PGDATABASE" -c "\\c ours_$PGDATABASE" -f "$work/dump.sql"
  sql -c "CREATE DATABASE theirs_$PGDATABASE" -c "\\c theirs_$PGDATABASE" -f "$work/their_dump.sql"
  pg_dump "ours_$PGDATABASE" | sql -c "CREATE DATABASE twice_$PGDATABASE" -c "\\c twice_$PGDATABASE" -f -
  for copy in "" ours_ theirs_ twice_; do
    sql -d "$copy$PGDATABASE" -A -f psql/tangle_check.sql | diff "$work/original" -
  done
}

# The other checks' databases are left out, and their roles may be on PostgreSQL already.
check_pg_dumpall() {
  sql -f psql/ledger.sql -c "CREATE USER clerk_$$ PASSWORD 'secret'" -c "CREATE ROLE chief_$$ SUPERUSER"
  local others=()
  mapfile -t others < <(sql -At -c "SELECT '--exclude-database=' || datname FROM pg_database
    WHERE datname NOT IN (current_database(), 'postgres', 'template1')")
  pg_dumpall "${others[@]}" >"$work/dump.sql" 2>"$work/warnings"
  grep 'does not show passwords' "$work/warnings"
  grep "ROLE .*_$$" "$work/dump.sql" >"$work/roles.sql"
  grep -v '^\(CREATE\|ALTER\) ROLE ' "$work/dump.sql" >"$work/databases.sql"
  on_postgres sql -d postgres -f "$work/roles.sql" -f "$work/databases.sql"
  both_describe_alike
  sql -d postgres -c "DROP DATABASE $PGDATABASE" -c "DROP ROLE clerk_$$, chief_$$" \
    -f "$work/roles.sql" -f "$work/databases.sql"
  sql -A -f psql/describe.sql | diff "$work/theirs" -
}

# eventually runs a command until it succeeds, for up to two minutes.
eventually() {
  for _ in $(seq 240); do "$@" && return; sleep 0.5; done
  "$@"
}

copy_is_equal() {
  local rows='SELECT a::text FROM accounts a UNION ALL SELECT t::text FROM transfers t ORDER BY 1'
  [ "$(sql -At -c "$rows")" = "$(on_postgres sql -At -c "$rows")" ]
}

# The commands are those of docs/change-feed.md. The table is audited, which must not keep its dump from loading.
check_subscriber() {
  sql -f ../examples/schema.sql -c 'ALTER TABLE accounts SET (audit = on)' \
    -c 'CREATE PUBLICATION ledger FOR TABLE accounts, transfers, entries'
  pg_dump --schema-only --no-owner --no-privileges --no-publications --no-security-labels >"$work/dump.sql"
  load_into_postgres "$work/dump.sql"
  on_postgres sql -c "CREATE SUBSCRIPTION ledger
    CONNECTION 'host=$PGHOST port=$PGPORT user=$PGUSER dbname=$PGDATABASE' PUBLICATION ledger"
  sql -c 'UPDATE accounts SET balance = balance + 5; INSERT INTO transfers VALUES (1, gen_random_uuid(), 2, 5)'
  eventually copy_is_equal
  sql -c 'BEGIN; DELETE FROM transfers; ROLLBACK' -c 'UPDATE accounts SET id = 3 WHERE id = 2'
  eventually copy_is_equal
  on_postgres sql -c 'DROP SUBSCRIPTION ledger'
  pg_dump --schema-only | sql -c "CREATE DATABASE again_$PGDATABASE" -c "\\c again_$PGDATABASE" -f -
  [ "$(sql -At -d "again_$PGDATABASE" -c 'SELECT objoid::regclass, label FROM pg_seclabel')" = 'accounts|audit' ]
}

check_pg_recvlogical() {
  sql -c 'CREATE TABLE t (id int PRIMARY KEY)'
  pg_recvlogical -d "$PGDATABASE" --slot look --create-slot
  sql -c 'INSERT INTO t VALUES (1)' -c 'BEGIN; INSERT INTO t VALUES (2); ROLLBACK'
  timeout 120 pg_recvlogical -d "$PGDATABASE" --slot look --start -o include-xids=off -f "$work/feed" \
    --endpos "$(sql -At -c 'SELECT pg_current_wal_lsn()')"
  printf 'BEGIN\ntable public.t: INSERT: id[integer]:1\nCOMMIT\n' | diff - "$work/feed"
  pg_recvlogical -d "$PGDATABASE" --slot look --drop-slot
}

# Debezium is killed in the middle of a small transaction and of a large one, and must miss no row.
check_debezium() {
  rm -rf "$installed/debezium" # it may hold another version
  mvn -q -B -f debezium/pom.xml dependency:copy-dependencies -DoutputDirectory="$installed/debezium"
  follow() {
    timeout 300 java -cp "$installed/debezium/*" debezium/Follow.java "$work/offsets" "{\"id\":$1}" >>"$work/keys"
  }
  sql -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)'
  follow 2
  sql -c 'INSERT INTO t SELECT generate_series(3, 12)' -c 'INSERT INTO t SELECT generate_series(13, 3000)' \
    -c 'INSERT INTO t VALUES (3001)'
  for last in 6 500 2900 3001; do follow $last; done
  seq -f '{"id":%g}' 3001 | diff - <(awk '!seen[$0]++' "$work/keys")
  eventually sql -c "SELECT pg_drop_replication_slot('debezium')"
}

check_pgbench() {
  pgbench -i -q --foreign-keys
  for mode in simple extended prepared; do
    for script in select-only simple-update tpcb-like; do
      pgbench -M $mode -b $script -c 4 -t 10 --max-tries 100 | grep 'actually processed: 40/40'
    done
  done
  [ "$(sql -At -c 'SELECT (SELECT sum(bbalance) FROM pgbench_branches) = (SELECT sum(tbalance) FROM pgbench_tellers)')" = t ]
}

check_psycopg() { python python/check_psycopg.py; }
check_asyncpg() { python python/check_asyncpg.py; }
check_sqlalchemy() { python python/check_sqlalchemy.py; }
check_django() { python python/check_django.py; }
check_node() { node node/check.js; }
check_jdbc() { java java/CheckJdbc.java "$(jdbc_url)"; }
check_flyway() { java java/CheckFlyway.java "$(jdbc_url)" java/migrations; }
check_hibernate() { java java/CheckHibernate.java "$(jdbc_url)"; }
check_liquibase() {
  CLASSPATH=$CLASSPATH:java LIQUIBASE_ANALYTICS_ENABLED=false java java/CheckLiquibase.java "$(jdbc_url)"
}
check_rails() { ruby ruby/check_rails.rb; }

# Each driver and ORM makes the payments of psql/nested.sql, whose nested blocks fail, and notes those that it takes for made.
nested() {
  sql -f psql/nested.sql
  "$@"
  sql -At -c 'TABLE misled' | diff /dev/null -
}
check_nested_psycopg() { nested python python/nested.py psycopg; }
check_nested_asyncpg() { nested python python/nested.py asyncpg; }
check_nested_django() { nested python python/nested.py django; }
check_nested_sqlalchemy() { nested python python/nested.py sqlalchemy; }
check_nested_node() { nested node node/nested.js; }
check_nested_jdbc() { nested java java/Nested.java "$(jdbc_url)" savepoints; }
check_nested_autosave() { nested java java/Nested.java "$(jdbc_url)&autosave=always" autosave; }
check_nested_autosave_cleanup() { nested java java/Nested.java "$(jdbc_url)&autosave=always&cleanupSavepoints=true" autosave; }
check_nested_hibernate() { nested java java/Nested.java "$(jdbc_url)" hibernate; }
check_nested_rails() { nested ruby ruby/nested.rb; }

# A ledger in each of three ORMs takes transfers for a second, and then checks its books.
ledger_url() { echo "postgresql://$PGUSER@$PGHOST:$PGPORT/$PGDATABASE"; }
check_django_ledger() { python python/ledger_django.py 1 "$(ledger_url)"; }
check_rails_ledger() { ruby ruby/ledger_rails.rb 1 "$(ledger_url)"; }
check_sqlalchemy_ledger() { python python/ledger_sqlalchemy.py 1 "$(ledger_url)"; }

# A role that is no superuser makes its own databases, migrates them, and dumps and restores one.
check_ordinary_role() {
  sql -c "CREATE USER deployer$$ CREATEDB" -c "CREATE USER reader$$"
  export PGUSER=deployer$$
  local tool
  for tool in django sqlalchemy rails; do
    createdb "${tool}_$PGDATABASE"
    PGDATABASE=${tool}_$PGDATABASE "check_$tool"
  done
  createdb "own_$PGDATABASE"
  createdb "copy_$PGDATABASE"
  sql -d "own_$PGDATABASE" -f psql/ledger.sql -c 'CREATE EXTENSION IF NOT EXISTS pgcrypto' -c 'CREATE SCHEMA reports' \
    -c "GRANT USAGE ON SCHEMA reports TO reader$$" -c 'REVOKE ALL ON SCHEMA public FROM PUBLIC' \
    -c "ALTER DEFAULT PRIVILEGES IN SCHEMA reports GRANT SELECT ON TABLES TO reader$$"
  pg_dump -Fc "own_$PGDATABASE" | pg_restore --exit-on-error -d "copy_$PGDATABASE"
  dump() { pg_dump "$1_$PGDATABASE" | grep -v '^\\\(un\)\?restrict ' >"$work/$1.sql"; }
  dump own
  dump copy
  grep "GRANT USAGE ON SCHEMA reports TO reader$$" "$work/copy.sql"
  diff "$work/own.sql" "$work/copy.sql"
}

check_examples() {
  cd ../examples
  sql -f schema.sql -f role.sql
  export PGUSER=app
  go build -o "$work/transfer" ./go
  local program paid refused
  for program in "$work/transfer" "python python/transfer.py" "node javascript/transfer.js" "java java/Transfer.java"; do
    read -r paid refused < <(python -c 'import uuid; print(uuid.uuid4(), uuid.uuid4())')
    [ "$($program "$paid" 1 2 3,000 2>/dev/null)" != paid ]
    [ "$($program "${paid^^}" 01 02 030)" = paid ]
    [ "$($program "$paid" 1 2 30)" = paid ]
    sql -U admin -c 'DELETE FROM regionfast.idempotency_keys'
    [ "$($program "$paid" 1 2 30)" = paid ]
    [ "$($program "${refused^^}" 1 2 5000)" = declined ]
    [ "$($program "$refused" 1 2 5)" = declined ] # a refusal is final
  done
  PYTHONPATH=python python "$here/python/interrupted_transfer.py"
  [ "$(sql -At -c 'SELECT array_agg(balance ORDER BY id) FROM accounts')" = '{880,120}' ]
}

# The page shows a problem, and stops drawing, if any of its scripts fails.
check_console() {
  timeout 120 chromium --headless --no-sandbox --disable-gpu --user-data-dir="$work/browser" --virtual-time-budget=5000 \
    --dump-dom "http://$REGIONFAST_HTTP/" >"$work/page"
  grep -q '<p id="problem" role="alert" hidden' "$work/page"
  grep -q 'id="answer">.*\(Yes\|No\)\. ' "$work/page"
  grep -q 'id="nodes">.*● ready' "$work/page"
}

check_generated_queries() {
  cd .. && go run ./internal/sql/sqltest/oracle -n 3000 -postgres "postgres://admin@127.0.0.1:$postgres_port/postgres" \
    -regionfast "postgres://admin@$PGHOST:$PGPORT/$PGDATABASE" compare
}

check_generated_rights() {
  cd .. && go run ./internal/sql/sqltest/oracle -seed 100 -n 10000 \
    -postgres "postgres://admin@127.0.0.1:$postgres_port/postgres" rights
}

install
[ "${1:-}" != --install ] || exit 0
[ -n "${REGIONFAST_SQL:-}" ] || start_node
start_postgres >/dev/null
export PGHOST=${REGIONFAST_SQL%:*} PGPORT=${REGIONFAST_SQL##*:}
for _ in $(seq 300); do sql -d regionfast -c 'SELECT 1' &>/dev/null && break; sleep 0.1; done

checks=("$@")
[ $# -gt 0 ] || mapfile -t checks < <(compgen -A function check_ | sed 's/^check_//' | grep -vx debezium)
passed=0 failed=0
for check in "${checks[@]}"; do
  export PGDATABASE=${check}_$$
  began=$SECONDS
  # Not inside an "if", where bash would ignore the failure of every command but the last.
  set +e
  (set -ex; cd "$here"; sql -d regionfast -c "CREATE DATABASE $PGDATABASE"; "check_$check") &>"$work/log"
  status=$?
  set -e
  if [ $status = 0 ]; then
    passed=$((passed + 1)) && echo "ok    $check ($((SECONDS - began)) s)"
  else
    failed=$((failed + 1)) && echo "FAIL  $check" && tail -n 40 "$work/log"
  fi
done
[ $failed = 0 ] || tail -n 20 "$work/node.log" 2>/dev/null || true
echo "$passed passed, $failed failed"
[ $failed = 0 ]

"""Writes a folder, backups and an archive with an old build, and compares every row of them under today's.
Usage: old-builds.py NEW-PROGRAM OLD-PROGRAM [encrypted]"""
import collections
import itertools
import random
import subprocess
import sys
import threading
import time

import psycopg
from nodes import TMP, Bug, Node, attempt, cluster, main, run, spawn, wait_for

BIN, OLD_BUILD, ENCRYPTED = sys.argv[1], sys.argv[2], "encrypted" in sys.argv[3:]
PLACE, KEY, ACCOUNTS = TMP + "/place", ["--encryption-key", TMP + "/key"] * ENCRYPTED, 3000
FIRST = f"""
CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, owner text UNIQUE)
INSERT INTO accounts SELECT g, 1000, 'o' || g FROM generate_series(1, {ACCOUNTS}) g
CREATE TABLE transfers (id bigint PRIMARY KEY, a bigint REFERENCES accounts, b bigint, amount int)
CREATE INDEX ON transfers (b)
SELECT regionfast.split_at('accounts', g) FROM generate_series(500, 2500, 500) g
CREATE TABLE kinds (id int PRIMARY KEY, n numeric(20, 4), f float8, b bytea, t timestamptz, d date, i interval, u uuid, j jsonb, a int[], s text, o bool)
INSERT INTO kinds SELECT g, g / 7.0, g / 3.0, decode(md5(g::text), 'hex'), '2020-01-01Z'::timestamptz + g * interval '1 hour', '2020-01-01'::date + g, \
g * interval '1 minute', md5(g::text)::uuid, jsonb_build_object('k', g), ARRAY[g, NULL], nullif(repeat('é', g % 40), ''), g % 2 = 0 FROM generate_series(1, 5000) g
CREATE INDEX ON kinds (n DESC, u)
CREATE INDEX ON kinds (upper(s)) WHERE o
CREATE TABLE keyless (id int, v text)
INSERT INTO keyless SELECT g % 100, 'same' FROM generate_series(1, 1000) g
CREATE TABLE wide (id serial PRIMARY KEY, v text)
INSERT INTO wide (v) SELECT repeat(md5(g::text), 8000) FROM generate_series(1, 12) g
CREATE TYPE mood AS ENUM ('low', 'high')
CREATE TABLE moods (id int PRIMARY KEY, m mood, twice int GENERATED ALWAYS AS (id * 2) STORED)
INSERT INTO moods (id, m) SELECT g, (ARRAY['low', 'high'])[g % 2 + 1]::mood FROM generate_series(1, 300) g
CREATE TABLE parts (id int PRIMARY KEY, v text) PARTITION BY RANGE (id)
CREATE TABLE parts1 PARTITION OF parts FOR VALUES FROM (0) TO (500)
CREATE TABLE parts2 PARTITION OF parts DEFAULT
INSERT INTO parts SELECT g, md5(g::text) FROM generate_series(1, 900) g
CREATE FUNCTION negated(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT -$1'
CREATE UNIQUE INDEX ON moods (negated(id))
CREATE TABLE owners (id int PRIMARY KEY)
CREATE TABLE things (owner int, id int, v text, PRIMARY KEY (owner, id))
SELECT regionfast.place_with('things', 'owners')
INSERT INTO owners SELECT generate_series(0, 99)
INSERT INTO things SELECT g % 100, g, md5(g::text) FROM generate_series(1, 2000) g
CREATE MATERIALIZED VIEW totals AS SELECT id % 10 AS id, count(*) FROM kinds GROUP BY 1
CREATE ROLE clerk LOGIN PASSWORD 'secret'
GRANT SELECT ON accounts TO clerk
CREATE TABLE loaded (id int PRIMARY KEY, v text)
CREATE TABLE dropped AS SELECT generate_series(1, 100) AS id"""
SECOND = """
DELETE FROM loaded WHERE id BETWEEN 1000 AND 3000
UPDATE kinds SET n = n + 1, s = NULL WHERE id % 9 = 0
ALTER TABLE kinds ADD later int DEFAULT 5
ALTER TABLE kinds DROP f
ALTER TABLE things ALTER v TYPE varchar(40)
DROP TABLE dropped
CREATE INDEX ON loaded (v)"""
THIRD = """
TRUNCATE keyless
INSERT INTO keyless VALUES (1, 'new'), (1, 'new')
UPDATE loaded SET v = 'changed' WHERE id % 100 = 0
DELETE FROM parts WHERE id % 3 = 0
INSERT INTO wide (v) VALUES ('short')"""
THROUGH_INDEXES = {
    "loaded": "SELECT count(*) FROM loaded l WHERE id % 20 = 0 AND NOT EXISTS (SELECT FROM loaded WHERE v = l.v AND id + 0 = l.id)",
    "accounts": "SELECT count(*) FROM accounts a WHERE (SELECT id FROM accounts WHERE owner = a.owner) IS DISTINCT FROM id",
    "moods": "SELECT count(*) FROM moods m WHERE (SELECT id FROM moods WHERE negated(id) = -m.id) IS DISTINCT FROM id",
    "kinds": "SELECT count(*) - (SELECT count(*) FROM kinds WHERE n > -1) FROM kinds"}
Rows = dict[str, collections.Counter[str]]
ids = itertools.count(1)
acknowledged: set[int] = set()
lacking: list[str] = []


def play(node: Node, script: str) -> None:
    for text in script.strip().split("\n"):
        try:
            node.q(text)
        except psycopg.Error as e:
            lacking.append(f"{text[:40]}: {e.sqlstate}")


def pay(nodes: list[Node], seconds: float, victims: tuple[Node | subprocess.Popen[bytes], ...] = ()) -> None:
    """Sends transfers, and kills the victims while they still go on."""
    def work(node: Node) -> None:
        with node.connect() as c:
            while not done.is_set() and not c.closed:
                id, a, b = next(ids), random.randint(1, ACCOUNTS), random.randint(1, 3)
                if attempt(c, f"""BEGIN; SET LOCAL regionfast.idempotency_key = 'k{id}'; UPDATE accounts SET balance = balance - 1 WHERE id = {a};
                        UPDATE accounts SET balance = balance + 1 WHERE id = {b}; INSERT INTO transfers VALUES ({id}, {a}, {b}, 1); COMMIT""") == "COMMIT":
                    acknowledged.add(id)
                else:
                    attempt(c, "ROLLBACK")
                time.sleep(0.01)
    done = threading.Event()
    payers = [threading.Thread(target=work, args=[n]) for n in nodes * 2]
    for p in payers:
        p.start()
    time.sleep(seconds)
    for victim in victims:
        victim.kill()
    done.set()
    for p in payers:
        p.join()


def rows(node: Node) -> Rows:
    names = [n for n, in node.q("SELECT relname FROM pg_class WHERE relkind IN ('r', 'm') AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = 'public')")]
    queries = {n: f"SELECT * FROM {n}" for n in names} | {"keys": "SELECT key FROM regionfast.idempotency_keys"}
    return {name: collections.Counter(map(repr, node.q(query))) for name, query in queries.items()}


def compare(what: str, node: Node, want: Rows, busy: tuple[str, ...] = ()) -> None:
    got = rows(node)
    for name in (want.keys() | got.keys()) - set(busy):
        if got.get(name) != want.get(name):
            a, b = want.get(name, collections.Counter()), got.get(name, collections.Counter())
            raise Bug(f"{what}: {name} lacks {len(a - b)} rows, and has {len(b - a)} others: {str(list(a - b)[:1])[:200]} {str(list(b - a)[:1])[:200]}")
    for name, query in THROUGH_INDEXES.items():
        if name in want and not any("negated" in text for text in lacking if name == "moods") and node.one(query):
            raise Bug(f"{what}: an index of {name} is wrong")
    balances: collections.Counter[int] = collections.Counter()
    transfers = node.q("SELECT id, a, b FROM transfers")
    for _, payer, payee in transfers:
        balances[payer] -= 1
        balances[payee] += 1
    if any(balance != 1000 + balances[id] for id, balance in node.q("SELECT id, balance FROM accounts")) or len(got["keys"]) != len(transfers):
        raise Bug(f"{what}: the ledger does not add up")
    if attempt(node.connect(), f"BEGIN; SET LOCAL regionfast.idempotency_key = 'k{transfers[0][0]}'; DELETE FROM transfers WHERE id = 1; COMMIT") != "23505":
        raise Bug(f"{what}: a key can be used again")
    if node.one("SELECT nextval('wide_id_seq') <= (SELECT max(id) FROM wide)") or node.one("SELECT count(*) FROM accounts", user="clerk") != ACCOUNTS:
        raise Bug(f"{what}: a sequence or a grant is wrong")
    print(what, "has", sum(sum(c.values()) for c in got.values()), "rows as it should")


def restored(what: str, want: Rows, *flags: object) -> None:
    node = Node(BIN, *KEY).wait()
    node.command("restore", PLACE, *KEY, *flags)
    compare(what, node, want)
    node.kill()
    node.wipe()


def archive(node: Node) -> subprocess.Popen[bytes]:
    return spawn(node.binary, "archive", PLACE, "--host", node.host, *KEY, log="archive.log")


def mark(node: Node) -> tuple[str, Rows]:
    """Returns a moment that the archive will have, and the rows of that moment."""
    moment = node.one("SELECT pg_current_wal_lsn()::text"), rows(node)
    time.sleep(10)
    return moment


def test() -> str:
    archives = "\n  archive " in run(OLD_BUILD, "help")  # the first release has none, and its folders do not open
    if ENCRYPTED:
        run(OLD_BUILD, "key", "new", KEY[1])
    nodes = cluster(OLD_BUILD, *KEY)
    first = nodes[0]
    play(first, FIRST)
    with first.connect() as c, c.cursor().copy("COPY loaded FROM STDIN") as copy:
        copy.write("".join(f"{n * 7919 % 100003}\t{random.randbytes(40).hex()}\n" for n in range(40000)))
    pay(nodes, 3)
    first.command("backup", PLACE, *KEY)
    states = [rows(first)]
    play(first, SECOND)
    pay(nodes, 3)
    first.command("backup", PLACE, "--incremental", *KEY)
    states.append(rows(first))
    if archives:
        archiver = archive(first)
        time.sleep(5)
        play(first, THIRD)
        pay(nodes, 3)
        old_moment, at_old_moment = mark(first)
        pay(nodes, 2, victims=(archiver, *nodes))
        for n in nodes:
            n.start(BIN)
        for n in nodes:
            n.wait()
        for n in nodes:
            compare("the folder", n, at_old_moment, busy=("accounts", "transfers", "keys"))
        if lost := acknowledged - {id for id, in first.q("SELECT id FROM transfers")}:
            raise Bug(f"the folders lack {len(lost)} transfers")
        archiver = archive(first)
        first.q("DELETE FROM moods WHERE id < 10; UPDATE kinds SET n = n + 1 WHERE id < 99; INSERT INTO things VALUES (1, -1, 'new')")
        pay(nodes, 3)
        new_moment, at_new_moment = mark(first)
        archiver.kill()
        first.command("backup", PLACE, "--incremental", *KEY)
        nodes[1].kill()
        nodes[1].wipe()
        nodes[1].start(BIN).wait()
        wait_for("a healthy cluster", first.healthy)
        time.sleep(5)
        nodes[1].dsn += "?options=-c%20regionfast.max_staleness%3D4s"
        if rows(nodes[1]) != at_new_moment:
            raise Bug("a node that was rebuilt from the old folders has other rows")
    for n in nodes:
        n.kill()
    for number, state in enumerate(states, 1):
        restored(f"backup {number}", state, "--backup", number)
    if archives:
        restored("the old archive", at_old_moment, "--at", old_moment)
        restored("the archive, gone on", at_new_moment, "--at", new_moment)
        restored("a new backup on the old ones", at_new_moment, "--at", "latest")
    return f"{len(acknowledged)} transfers; the old build lacked {lacking}"


main(test)

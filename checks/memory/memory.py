"""Runs nodes under a hard limit on their memory, with wide rows, through a lock's queue, a load, a rebuild and a return.

No node may die, or grow beyond what docs/limits.md allows it. Usage: memory.py BINARY"""
import os
import re
import shlex
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

sys.path.append(str(Path(__file__).parents[1] / "old-builds"))
from nodes import TMP, Bug, Node, attempt, cluster, execute, main, wait_for  # noqa: E402

# All in MiB. MEMORY is what nodes.py gives a node. Transactions may have a seventh of the room beside the store.
MEMORY = 384
LIMIT = 3 * MEMORY
ALLOWED = MEMORY * 4 // 3 + (LIMIT - MEMORY // 2) // 7
PAYERS, DOCUMENTS, COPIES, COPIED_ROWS = 450, 240, 4, 200_000

SCHEMA = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
INSERT INTO accounts SELECT i, 0 FROM generate_series(0, {PAYERS}) i;
CREATE TABLE rules (id int PRIMARY KEY, paused bool, body text);
INSERT INTO rules SELECT 1, false, string_agg(md5(i::text), '') FROM generate_series(1, 25000) i;
CREATE TABLE documents (id int PRIMARY KEY, body bytea);
CREATE TABLE entries (id bigint PRIMARY KEY, amount bigint);
INSERT INTO entries SELECT i * {COPIED_ROWS}, 0 FROM generate_series(1, {COPIES}) i;
CREATE FUNCTION pay(payer int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT paused FROM rules WHERE id = 1) THEN RAISE 'paused'; END IF;
  PERFORM FROM accounts WHERE id IN (0, payer) ORDER BY id FOR UPDATE;
  UPDATE accounts SET balance = balance - 1 WHERE id = payer;
  UPDATE accounts SET balance = balance + 1 WHERE id = 0;
END $$"""
DIGEST = "SELECT count(*), md5(string_agg(md5(body), '' ORDER BY id)) FROM documents"


def limited(program: str) -> str:
    path = Path(TMP, "limited")
    path.write_text(f'#!/bin/sh\nulimit -d {LIMIT << 10}\nexec {shlex.quote(program)} "$@"\n')
    path.chmod(0o755)
    return str(path)


def take_peak(node: Node) -> int:
    """Returns the most MiB that a node has had in memory since the last call."""
    if node.process.poll() is not None:
        raise Bug(f"the node at {node.ip} has died")
    folder = Path("/proc", str(node.process.pid))
    peak = int(re.findall(r"VmHWM:\s*(\d+)", (folder / "status").read_text())[0]) >> 10
    (folder / "clear_refs").write_text("5")
    return peak


def await_replicas(node: Node, count: int) -> None:
    wait_for(f"{count} healthy replicas of every range",
             lambda: node.one(f"SELECT bool_and(healthy AND cardinality(replica_nodes) = {count}) FROM regionfast.ranges"))


def queue_for_a_lock(nodes: list[Node]) -> None:
    """Payments that each read 800 kB wait for one locked account. They may be refused or stopped, but must all end."""
    stop = threading.Event()

    def pay(payer: int) -> Counter[object]:
        answers: Counter[object] = Counter()
        with nodes[payer % len(nodes)].connect() as conn:
            if payer > 20:  # the first few make the row hot
                time.sleep(6 + payer / 50)
            while not stop.wait(0.02) and not conn.closed:
                got = attempt(conn, f"SELECT pay({payer})")
                answers["paid" if isinstance(got, list) else got or "lost"] += 1
        return answers

    with ThreadPoolExecutor(PAYERS) as pool, nodes[0].connect() as office:
        payers = pool.map(pay, range(1, PAYERS + 1))
        try:
            time.sleep(5)
            execute(office, "BEGIN; SELECT FROM accounts WHERE id = 0 FOR UPDATE")
            time.sleep(20)
        finally:
            stop.set()
            office.close()
        answers = sum(payers, Counter())
    print("the payments got", dict(answers))
    received = nodes[0].one("SELECT balance FROM accounts WHERE id = 0")
    if not 0 < answers["paid"] <= received <= answers["paid"] + answers["lost"] or not set(answers) <= {"paid", "lost", "40001", "53000", "53200"}:
        raise Bug(f"the payments got {dict(answers)}, and the account has {received}")


def copy_documents(node: Node, first: int, count: int) -> None:
    for start in range(first, first + count, 6):
        with node.connect() as conn, conn.cursor().copy("COPY documents FROM STDIN (FORMAT binary)") as copy:
            copy.set_types(["int4", "bytea"])
            for number in range(start, start + 6):
                copy.write_row((number, os.urandom(1 << 20)))


def load(nodes: list[Node]) -> None:
    """Wide rows go into many ranges, and a loop reads them. Several COPYs then each meet a duplicate in their last line."""
    def copy_entries(part: int) -> object:
        try:
            with nodes[0].connect() as conn, conn.cursor().copy("COPY entries FROM STDIN") as copy:
                copy.write("".join(f"{part * COPIED_ROWS + i}\t1\n" for i in range(1, COPIED_ROWS + 1)))
        except psycopg.Error as e:
            return e.sqlstate
        return "COPY"

    nodes[0].q(f"SELECT regionfast.split_at('documents', i) FROM generate_series(6, {DOCUMENTS + 60}, 6) i")
    copy_documents(nodes[0], 0, DOCUMENTS)
    nodes[0].q(f"""DO $$ DECLARE d record; bytes bigint := 0; BEGIN
        FOR d IN TABLE documents LOOP bytes := bytes + length(d.body); END LOOP; ASSERT bytes = {DOCUMENTS << 20}; END $$""")
    with ThreadPoolExecutor(COPIES) as pool:
        if (answers := set(pool.map(copy_entries, range(COPIES)))) != {"23505"}:
            raise Bug(f"the COPYs with duplicates got {answers}")


def expect_documents(node: Node, source: Node) -> None:
    want = source.q(DIGEST)
    wait_for("the same documents through " + node.ip, lambda: node.q("SET regionfast.max_staleness = '10s'; " + DIGEST) == want)


def rebuild(nodes: list[Node]) -> None:
    """Two empty nodes are sent every range."""
    nodes += [Node(nodes[0].binary, "--region", region, "--join", nodes[0].host) for region in "de"]
    await_replicas(nodes[0], 5)
    expect_documents(nodes[-1], nodes[0])


def come_back(nodes: list[Node]) -> None:
    """A node is killed, misses some wide rows, and returns."""
    nodes[2].kill()
    wait_for("every range to serve", lambda: nodes[0].q(DIGEST))
    copy_documents(nodes[0], DOCUMENTS, 60)
    nodes[2].start(nodes[2].binary).wait()
    await_replicas(nodes[0], 5)
    expect_documents(nodes[2], nodes[0])


def test() -> str:
    nodes = cluster(limited(sys.argv[1]))
    nodes[0].q(SCHEMA)
    phases: list[Callable[[list[Node]], None]] = [queue_for_a_lock, load, rebuild, come_back]
    most = 0
    for phase in phases:
        try:
            phase(nodes)
        finally:
            peaks = [take_peak(node) for node in nodes]
        print(f"{phase.__name__}: the nodes took {peaks} MiB", flush=True)
        most = max(most, *peaks)
    if most > ALLOWED:
        raise Bug(f"a node took {most} MiB, where {ALLOWED} are allowed")
    return f"at most {most} of {ALLOWED} MiB"


main(test)

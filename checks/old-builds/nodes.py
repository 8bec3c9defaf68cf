"""Nodes on loopback with no distance between them, each of which may change its program when it starts."""
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from typing import Any, Self

import psycopg

TMP, STAMPS = tempfile.mkdtemp(prefix="old-builds."), tempfile.mkdtemp(prefix="old-builds.", dir="/dev/shm")
children: list[subprocess.Popen[bytes]] = []
addresses = (f"{os.environ.get('NET', '127.90')}.1.{i}" for i in itertools.count(1))


class Bug(Exception):
    pass


def spawn(*words: str, log: str, **env: str) -> subprocess.Popen[bytes]:
    with open(f"{TMP}/{log}", "ab") as file:
        children.append(subprocess.Popen(words, stdout=file, stderr=file, env=os.environ | env))
    return children[-1]


def run(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=300)
    if done.returncode:
        raise Bug(f"{words}: {done.stderr[-400:]}")
    return done.stdout


def wait_for(what: str, holds: Callable[[], object]) -> None:
    for _ in range(400):
        try:
            if holds():
                return
        except psycopg.Error:
            pass
        time.sleep(0.25)
    raise Bug("gave up waiting for " + what)


def execute(conn: psycopg.Connection[Any], text: str) -> Any:
    cursor = conn.execute(text.encode())
    while cursor.nextset():
        pass
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def attempt(conn: psycopg.Connection[Any], text: str) -> Any:
    """Returns the last result, or the error's code."""
    try:
        return execute(conn, text)
    except psycopg.Error as e:
        return e.sqlstate


class Node:
    def __init__(self, program: str, *flags: str, ip: str = "") -> None:
        self.ip, self.flags = ip or next(addresses), flags
        self.host, self.data, self.dsn = self.ip + ":7400", f"{TMP}/{self.ip}", f"postgres://admin@{self.ip}/regionfast"
        self.start(program)

    def start(self, program: str) -> Self:
        self.binary = program
        self.process = spawn(program, "start", "--data", self.data, "--listen", self.host, "--sql", self.ip + ":5432", "--http", self.ip + ":7480",
                             "--memory", "384MiB", *self.flags, log=self.ip + ".log",
                             REGIONFAST_WITNESS_DIR=f"{STAMPS}/{self.ip}", REGIONFAST_PEERS_DIR=self.data + ".peers")
        return self

    def wait(self) -> Self:
        wait_for("an answer from " + self.ip, lambda: self.q("SELECT count(*) FROM pg_class"))
        return self

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def wipe(self) -> None:
        shutil.rmtree(self.data)

    def command(self, *words: object) -> str:
        return run(self.binary, *words, "--host", self.host)

    def connect(self, **options: Any) -> psycopg.Connection[Any]:
        return psycopg.connect(self.dsn, autocommit=True, connect_timeout=10, prepare_threshold=None, **options)

    def q(self, text: str, **options: Any) -> Any:
        with self.connect(**options) as conn:
            return execute(conn, text)

    def one(self, text: str, **options: Any) -> Any:
        return self.q(text, **options)[0][0]

    def healthy(self) -> Any:
        return self.one("SELECT bool_and(healthy) FROM regionfast.ranges")


def cluster(program: str, *flags: str) -> list[Node]:
    ips = [next(addresses) for _ in range(3)]
    join = ",".join(ip + ":7400" for ip in ips)
    nodes = [Node(program, "--region", region, "--join", join, *flags, ip=ip) for region, ip in zip("abc", ips, strict=True)]
    wait_for("the nodes to listen", lambda: all("listening" in open(f"{TMP}/{ip}.log").read() for ip in ips))
    nodes[0].command("init")
    wait_for("a healthy cluster", lambda: all(n.wait() for n in nodes) and nodes[0].healthy())
    return nodes


def main(test: Callable[[], str]) -> None:
    try:
        print("ok:", test())
        shutil.rmtree(TMP, ignore_errors=True)
    except Bug as bug:
        sys.exit(f"FAILED: {bug}. The folders and the logs are in {TMP}")
    finally:
        for child in children:
            child.kill()
            child.wait()
        shutil.rmtree(STAMPS)

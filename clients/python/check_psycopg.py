"""psycopg 3: types in both formats, COPY, cursors, pipelines, savepoints and cancelling."""
import datetime as dt
import threading
import uuid
from decimal import Decimal

import psycopg
from psycopg.types.enum import EnumInfo
from psycopg.types.json import Jsonb


def fails(kind, action):
    try:
        action()
    except kind as error:
        return error
    raise AssertionError(f"no {kind}")


with psycopg.connect(autocommit=True) as db:
    db.execute("""CREATE TABLE t (id serial PRIMARY KEY, a bigint, b numeric(10,2), c text, d bool, e bytea, f uuid,
                  g date, h timestamptz, i interval, j float8, k int[], l jsonb)""")
    row = (1 << 40, Decimal("-12.30"), "é'", True, b"\0\xff", uuid.uuid4(), dt.date(2024, 2, 29),
           dt.datetime(2024, 1, 2, 3, 4, 5, 6, dt.timezone.utc), dt.timedelta(days=1, seconds=2), 0.1, [1, None], {"a": [1]})
    for mark, binary in ("%t", False), ("%b", True):
        got = db.execute(f"INSERT INTO t VALUES (DEFAULT, {', '.join([mark] * 12)}) RETURNING *",
                         [*row[:-1], Jsonb(row[-1])], binary=binary).fetchone()
        assert got[1:] == row, got

    cursor = db.cursor()
    cursor.executemany("INSERT INTO t (a) VALUES (%s)", [(n,) for n in range(100)])
    with cursor.copy("COPY t (a, c) FROM STDIN") as copy:
        for n in range(100, 5000):
            copy.write_row((n, f"line\n{n}"))
    with cursor.copy("COPY (SELECT a, c FROM t WHERE a = 100) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int8", "text"])
        assert list(copy.rows()) == [(100, "line\n100")]

    with db.transaction():
        with db.cursor("named") as named:
            named.execute("SELECT a FROM t WHERE a < %s ORDER BY a", [250])
            assert [a for a, in named] == list(range(250))

        def duplicate():
            with db.transaction():
                db.execute("INSERT INTO t (id) VALUES (1)")

        assert fails(psycopg.errors.UniqueViolation, duplicate).diag.constraint_name == "t_pkey"
        db.execute("DELETE FROM t WHERE a = ANY (%s)", [[1, 2, 3]])
    assert db.execute("SELECT count(*) FROM t").fetchone() == (4999,)

    db.execute("CREATE TYPE mood AS ENUM ('sad', 'glad')")
    assert EnumInfo.fetch(db, "mood").labels == ["sad", "glad"]

    finished = threading.Event()

    def keep_cancelling():
        while not finished.wait(0.1):
            db.cancel_safe()

    threading.Thread(target=keep_cancelling, daemon=True).start()
    fails(psycopg.errors.QueryCanceled, lambda: db.execute("SELECT pg_sleep(60)"))
    finished.set()

"""Plays the scenarios of psql/nested.sql through the driver or ORM that is named."""
import asyncio
import os
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress

import psycopg

Block = Callable[[], AbstractContextManager[object]]
rival = psycopg.connect(autocommit=True)


def pay(outer: Block, nested: Block, execute: Callable[[str], object], error: type[Exception]) -> None:
    for ref, change, step in scenarios():
        paid = False
        with suppress(error):
            with outer():
                execute(f"CALL begin_payment({ref})")
                rival.execute(change.encode())
                for _ in range(2):
                    with suppress(error), nested():
                        execute(step)
            paid = True
        note(ref, paid)


def scenarios() -> list[tuple[int, str, str]]:
    return [(ref, change, step) for ref, change, step in rival.execute("SELECT ref, rival, step FROM scenarios ORDER BY ref")]


def note(ref: int, paid: bool) -> None:
    rival.execute("UPDATE scenarios SET told_paid = %s WHERE ref = %s", [paid, ref])


def with_psycopg() -> None:
    with psycopg.connect(autocommit=True) as db:
        pay(db.transaction, db.transaction, lambda sql: db.execute(sql.encode()), psycopg.DatabaseError)


def with_django() -> None:
    from django.conf import settings  # type: ignore[import-not-found]

    settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}})
    from django.db import DatabaseError, connection, transaction  # type: ignore[import-not-found]

    pay(transaction.atomic, transaction.atomic, lambda sql: connection.cursor().execute(sql), DatabaseError)


def with_sqlalchemy() -> None:
    from sqlalchemy import create_engine, exc, orm, text  # type: ignore[import-not-found]

    with orm.Session(create_engine("postgresql+psycopg://")) as session:
        pay(session.begin, session.begin_nested, lambda sql: session.execute(text(sql)), exc.DBAPIError)


async def with_asyncpg() -> None:
    import asyncpg  # type: ignore[import-not-found]

    db = await asyncpg.connect()
    for ref, change, step in scenarios():
        paid = False
        with suppress(asyncpg.PostgresError):
            async with db.transaction():
                await db.execute(f"CALL begin_payment({ref})")
                rival.execute(change.encode())
                for _ in range(2):
                    with suppress(asyncpg.PostgresError):
                        async with db.transaction():
                            await db.fetch(step)
            paid = True
        note(ref, paid)
    await db.close()


if sys.argv[1] == "asyncpg":
    asyncio.run(with_asyncpg())
else:
    {"psycopg": with_psycopg, "django": with_django, "sqlalchemy": with_sqlalchemy}[sys.argv[1]]()

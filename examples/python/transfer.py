"""Makes one transfer, exactly once. Usage: python transfer.py ID PAYER PAYEE AMOUNT (needs psycopg 3)."""
import contextlib
import itertools
import random
import sys
import threading
import time
from collections.abc import Iterator

import psycopg
from psycopg.pq import TransactionStatus

RETRYABLE = {None, "40001", "40P01", "40003", "53000", "57P01", "57P03"}  # None: the connection was lost


class Pool:
    """A fixed number of connections. With psycopg_pool installed, ConnectionPool(min_size=n, max_size=n) does the same."""

    def __init__(self, size: int) -> None:
        self.connections: list[psycopg.Connection | None] = [None] * size
        self.locks = [threading.Lock() for _ in range(size)]
        self.turns = itertools.cycle(range(size))

    @contextlib.contextmanager
    def connection(self) -> Iterator[psycopg.Connection]:
        turn = next(self.turns)
        with self.locks[turn]:
            db = self.connections[turn]
            self.connections[turn] = None  # until it is known to be fit for the next attempt
            db = db or psycopg.connect(autocommit=True)  # from PGHOST, PGPORT, PGUSER and PGDATABASE
            try:
                yield db
                self.connections[turn] = db
            except psycopg.Error:
                if db.info.transaction_status == TransactionStatus.INERROR:
                    db.rollback()  # so that a refusal does not cost a login
                if db.info.transaction_status == TransactionStatus.IDLE:
                    self.connections[turn] = db
                raise
            finally:
                if self.connections[turn] is None:
                    db.close()


POOL = Pool(4)


def attempt(db: psycopg.Connection, id: str, payer: int, payee: int, amount: int, declined: bool) -> None:
    with db.pipeline():
        db.execute("BEGIN")  # without it, an exception in this block would commit the statements before it
        db.execute("SELECT set_config('regionfast.idempotency_key', %s::uuid::text, true)", [id])
        if not declined:
            db.execute("UPDATE accounts SET balance = balance - %s WHERE id = %s", [amount, payer])
            db.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", [amount, payee])
            db.execute("INSERT INTO transfers VALUES (%s, %s, %s, %s)", [payer, id, payee, amount])
            db.execute("INSERT INTO entries (account, transfer, amount) VALUES (%s, %s, %s), (%s, %s, %s)",
                       [payer, id, -amount, payee, id, amount])
        db.execute("COMMIT")


def settle(id: str, payer: int, payee: int, amount: int) -> bool:
    """Returns whether the transfer was paid. After an exception, call it again later with the same id."""
    declined = settled = False
    for n in range(20):
        try:
            with POOL.connection() as db:
                if settled:
                    return bool(db.execute("SELECT 1 FROM transfers WHERE payer = %s AND id = %s", [payer, id]).rowcount)
                attempt(db, id, payer, payee, amount, declined)
                if not declined:
                    return True
                settled = True
        except psycopg.IntegrityError as error:
            if error.diag.constraint_name == "idempotency_key":
                settled = True
            else:  # an overdraft, or no such account
                declined = True
        except psycopg.OperationalError as error:
            if error.sqlstate not in RETRYABLE or "authentication failed" in str(error):  # a refused login has no code
                raise
            if error.sqlstate == "53000":  # overloaded; the connection is back in the pool
                time.sleep(random.uniform(1, 2) * min(0.1 * 2**n, 1))
            else:
                time.sleep(random.uniform(0, min(0.01 * 2**n, 1)))
    raise TimeoutError(f"transfer {id} is not settled yet")


if __name__ == "__main__":
    print("paid" if settle(sys.argv[1], *map(int, sys.argv[2:])) else "declined")

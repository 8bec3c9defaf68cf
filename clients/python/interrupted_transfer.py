"""Interrupts the Python example before each of its statements. The caller checks that no money has moved."""
import itertools
import uuid
from typing import Any
from unittest import mock

import psycopg
import transfer

STATEMENTS_OF_A_PAYMENT = 5  # the key, and four writes


class Interrupted(Exception):
    """Stands for a worker's time limit, or Ctrl-C."""


def interrupt_before(statement: int) -> None:
    sent = itertools.count()
    execute = psycopg.Connection.execute

    def execute_or_raise(db: psycopg.Connection, *args: Any) -> psycopg.Cursor:
        if next(sent) == statement:
            raise Interrupted
        return execute(db, *args)

    with mock.patch.object(psycopg.Connection, "execute", execute_or_raise):
        try:
            transfer.settle(str(uuid.uuid4()), 1, 2, 7)
        except Interrupted:
            return
    raise AssertionError(f"the transfer has no statement {statement}")


for n in range(STATEMENTS_OF_A_PAYMENT):
    interrupt_before(n)

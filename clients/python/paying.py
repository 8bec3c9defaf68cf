"""What the ledgers of Django and SQLAlchemy share. Each is run as: SCRIPT SECONDS URL..., with four clients for each URL."""
import random
import statistics
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

ACCOUNTS, OPENING, CLIENTS_PER_URL = 20_000, 1_000_000, 4
SECONDS, URLS = float(sys.argv[1]), sys.argv[2:]

Transfer = Callable[[str, int, int, uuid.UUID], None]


def pay(transfer: Transfer, sqlstate: Callable[[Exception], str | None]) -> int:
    """Sends transfers, prints the waits of the run's second half, and returns how many have committed."""
    end = time.monotonic() + SECONDS
    waits: dict[str, list[float]] = {url: [] for url in URLS}
    retried: list[str | None] = []

    def client(url: str) -> int:
        committed = 0
        while (began := time.monotonic()) < end:
            payer, payee = random.sample(range(1, ACCOUNTS + 1), 2)
            reference = uuid.uuid4()
            while True:
                try:
                    transfer(url, payer, payee, reference)
                    break
                except Exception as error:
                    if sqlstate(error) not in ("40001", "40P01", "53000"):
                        raise
                    retried.append(sqlstate(error))
            committed += 1
            if began > end - SECONDS / 2:
                waits[url].append(1000 * (time.monotonic() - began))
        return committed

    with ThreadPoolExecutor(CLIENTS_PER_URL * len(URLS)) as pool:
        total = sum(pool.map(client, URLS * CLIENTS_PER_URL))
    medians = [round(statistics.median(waits[url] or [0])) for url in URLS]
    rate = sum(map(len, waits.values())) / (SECONDS / 2)
    print(f"{rate:.0f} transfers/s; medians by URL {medians} ms; {len(retried)} retried")
    return total

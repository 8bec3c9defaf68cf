#!/usr/bin/env python3
"""Runs one round of the comparisons in 2027-01-09-targets.md, on a machine of 32 cores.

    targets.py losses|aged|shapes ours|rival NEW_BUILD OLD_BUILD SIZE

`losses` runs PostgreSQL on the side `rival`, so run its sides in turn. The other parts run both builds.
SIZE is the entries of the month end for `losses`, and the seconds of ageing for `aged`.
The new build's client drives every system. Each run prints a short line, and its whole output stays in a folder.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PART, SIDE, NEW, OLD, SIZE = sys.argv[1:]
OURS = SIDE == "ours"
POSTGRES = "" if OURS else "--postgres-bin /usr/lib/postgresql/15/bin"
LOGS = Path(tempfile.mkdtemp(prefix=f"targets-{PART}-"))
TURN = len(list(LOGS.parent.glob(f"targets-{PART}-*")))
BEGAN = time.monotonic()
RUNS: list["Run"] = []


class Run:
    """A benchmark that runs in the background, and is stopped after `limit` seconds."""

    def __init__(self, name: str, cores: str, limit: int, summary: Callable[[str], str], arguments: str) -> None:
        self.name, self.summary, self.log = name, summary, LOGS / name
        command = ["timeout", "-k", "10", str(limit), "taskset", "-c", cores, NEW, "bench", *arguments.split()]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        RUNS.append(self)

    def await_text(self, text: str, times: int = 1) -> None:
        while self.process.poll() is None and self.log.read_text().count(text) < times:
            time.sleep(0.1)

    def offer(self, rate: int, seconds: int, last: bool = False) -> None:
        """Adds a step to a run that has --steps /dev/stdin."""
        assert self.process.stdin
        if self.process.poll() is None:
            os.write(self.process.stdin.fileno(), f"{rate} {seconds}\n".encode())
        if last:
            self.process.stdin.close()

    def wait(self) -> int:
        return self.process.wait()

    def line(self) -> str:
        status = self.wait()
        text = self.log.read_text()
        if status == 0:
            return f"{self.name} {self.summary(text)}"
        unchecked = find(r"(\d+)/s offered, +(\d+) achieved.*p99 +(\d+).*; +([\d.]+) ms CPU", text)
        unchecked += find(r"done after ([\d.]+)\d s", text)
        return f"{self.name} EXIT {status} {text[-90:]!r} {unchecked} {self.summary(text)}"


def find(pattern: str, text: str) -> str:
    return " ".join(",".join(filter(None, match.groups())) for match in re.finditer(pattern, text, re.MULTILINE))


def steps(text: str) -> str:
    """Each step's rate achieved, CPU, share busy and p99."""
    return find(r"^RESULT.*achieved=(\S+) cpu_us=(\d+) busy_pct=(\d+).*p99_ms=(\d+)", text) + troubles(text)


def troubles(text: str) -> str:
    return find(r"^  Of .*,( [1-9]\d* failed)", text) + find(r"^  Of .*,( [1-9]\d* unf)", text)


def waits(text: str) -> str:
    """p50, p99, p99.9 and the longest."""
    return find(r"^  all transfers +\d+ +(\d+)\S* +(\d+)\S* +(\d+)\S* +(\d+)", text)


def loss(text: str) -> str:
    verdict = re.findall(r"VERDICT (\w+): us-east.*?/s:(.*)", text)[-1:]
    figures = re.sub(r"\(.*?\)|every range| after| wait| and", "", "".join(map("".join, verdict)))
    leases = find(r"had a leaseholder +([\d.]+)", text)
    phases = find(r"^  (before|after)[a-z -]+\d+ +\S+ +(\d+)", text)
    return f"{figures} {leases} {phases}"


def orm(text: str) -> str:
    medians = find(r"^  from \S+ +\d+ +(\d+)", text)
    fee = find(r"of the fee +\d+ +(\S+) +(\S+)", text)
    return f"{steps(text)} all {waits(text)} medians {medians} fee {fee}"


def result(text: str) -> str:
    return re.sub(r"\w+=", "", find(r"^RESULT (.*)", text))


def month_end(text: str) -> str:
    """Each step's seconds, from near and from far, and its payments' p99; then their longest waits beside interest."""
    times = find(r"^[a-z_0-9]+ +([\d.]+(?=\d)|failed|overran)\d? +(?:(\d+\.\d\d|failed|overran)\d? +)?\d+ +(\d+)", text)
    longest = find(r"^interest\S+ .* (\d+) +\d+ +\d+$", text)
    failures = find(r"^(\w+) .* ([1-9]\d*) +\d+$", text)
    memory = max(map(int, re.findall(r"\d +(\d+)$", text, re.MULTILINE)), default=0)
    cpu = find(r"loaded row: (\S+) us, or (\S+)", text)
    return f"{times} longest {longest} fails {failures} MiB {memory} cpu {cpu} {result(text)}"


def follow(text: str) -> str:
    return find(r"^  \S.*?(\w+)  +([\d.]+)", text)


def aged_steps(text: str) -> str:
    held = find(r"^RESULT.*held=(.)", text)
    local = re.findall(r"majority: (\d+)\) +\d+ +(\S+)", text)
    over = [float(median) - int(trip) for trip, median in local]
    worst = " ".join(f"{max(over[i:i + 5]):.1f}" for i in range(0, len(over), 5))
    reads = find(r"quiet local balances +\d+ +(\S+)", text)
    nodes = find(r"in a node: (\d+) MiB. Elections: (\d+)", text)
    return f"{steps(text)} held {held} all {waits(text)} over {worst} reads {reads} MiB,elections {nodes}"


def losses() -> None:
    """Each cluster starts while the one before it is checked. A check that reaches into a measurement is named."""
    how = ("cut" if TURN % 2 else "kill") + (" --secure" if TURN in (3, 4) else "")
    lose = "ledger --nodes-per-region 5 --memory 1GiB --accounts 1000000 --ranges 60000 --drain 10s --duration 35s"
    lose += f" --lose us-east --lose-how {how} --lose-at 5s"
    print(how)
    ledger = f"ledger --schema orm --accounts 100000 {POSTGRES}"
    light = [
        Run("orm", "20-31", 110, orm, f"{ledger} --rate 100 --warm-up 12s --duration 45s"),
        Run("queue", "20-31", 110, result, f"queue {POSTGRES}"),
    ]
    for order in ("first", "last", "locked"):
        fee = f"--uniform --fee --fee-order {order} --rate 100 --connections 20 --warm-up 12s --duration 25s"
        light.append(Run(order, "20-31", 110, steps, f"{ledger} {fee} --drain 3s"))
    if not OURS:  # these need no rival
        lost = "--duration 30s --lose us-east --cores-per-region 0"
        ours = "ledger --schema orm --accounts 100000 --rate 100 --warm-up 12s"
        light.append(Run("orm-lost", "20-31", 110, loss, f"{ours} {lost}"))
        light.append(Run("queue-lost", "20-31", 110, result, f"queue {lost}"))
    two = Run("two", "0-19", 170, loss, f"{lose} --cores-per-region 2 --rate 2500")
    two.await_text("VERDICT")
    four = Run("four", "0-31", 190, loss, f"{lose} --cores-per-region 4 --rate 7000")
    four.await_text("7000 transfers/s\n")
    print("overlap:", *[run.name for run in (two, *light) if run.process.poll() is None])
    four.await_text("VERDICT")
    month = Run("month", "0-31", 190, month_end, f"month-end --entries {SIZE} --warm-up 3s --limit 60s {POSTGRES}")
    month.await_text("] copy")
    if four.process.poll() is None:
        print("overlap: four")


def shapes() -> None:
    """Four other ledgers run side by side. In each, the builds take turns."""
    small = "ledger --cores-per-region 1 --accounts 100000 --memory 2GiB --duration 5s --warm-up 1s --drain 3s"

    def lane(cores: str, name: str, flags: str, new_rates: str, old_rates: str) -> None:
        Run(f"{name}-old", cores, 70, steps, f"{small} {flags} --bin {OLD} --rate {old_rates}").wait()
        Run(f"{name}-new", cores, 70, steps, f"{small} {flags} --rate {new_rates}").wait()

    single = "--ranges 2000 --one-by-one --for-update --uniform"
    with ThreadPoolExecutor() as lanes:
        lanes.submit(lane, "0-7", "function", "--ranges 2000 --function --uniform", "3000,5200,6200", "2000,3000,3600")
        lanes.submit(lane, "8-15", "single", single, "2000,3500,4400", "1300,2000,2400")
        lanes.submit(lane, "16-23", "mixed", "--schema mixed", "1500,2200,2900,3600", "1500,2200,2900,3600")
        lanes.submit(lane, "24-31", "fee", "--ranges 2000 --fee", "4000,6000,7000,8000", "2000,2500,3000,3500")


def without_rival() -> None:
    """These use spare cores while the main clusters age."""
    Run("follow", "24-31", 60, follow, "follow --duration 15s --accounts 100000").wait()
    idle = "failover --cores-per-region 0 --memory 1GiB --region us-east --rate 10 --calm 2s --hold 1s"
    Run("idle", "24-31", 90, loss, f"{idle} --nodes-per-region 1 --accounts 200000").wait()
    ledger = "ledger --memory 3GiB --drain 2s --accounts 100000"
    run = Run("orm2000", "24-31", 70, steps, f"{ledger} --schema orm --uniform --steps /dev/stdin")
    run.offer(500, 10)
    run.offer(2000, 12, last=True)
    run.wait()
    serial = "--schema serial --ranges 400 --cores-per-region 1 --warm-up 2s --duration 5s"
    Run("serial", "24-31", 70, steps, f"{ledger} {serial} --rate 500,2000,3000,4000").wait()
    print(f"short runs ended at {time.monotonic() - BEGAN:.0f}")


def aged() -> None:
    """Both builds age at once, on cores of their own. Then each in turn tries a peak, and a rate that fills them."""
    ledger = "ledger --cores-per-region 2 --ranges 60000 --memory 3GiB --warm-up 1s --steps /dev/stdin"
    builds = [("old", f"--bin {OLD}", 5000, 8000), ("new", "", 9000, 14500)][:: 1 if TURN % 2 else -1]
    runs = []
    for (name, flags, guess, _), cores in zip(builds, ("0-9,20-31", "10-31")):
        runs.append(Run(name, cores, int(SIZE) + 360, aged_steps, f"{ledger} {flags}"))
        runs[-1].offer(guess * 70 // 100, int(SIZE) - 60 + 78 * (len(runs) - 1))
        runs[-1].offer(guess * 70 // 100, 60)
    without_rival()
    for (name, _, guess, full), run in zip(builds, runs):
        search = LOGS.parent / f"next-peak-{name}"
        peak = int(search.read_text()) if TURN > 1 else guess
        run.offer(peak, 60)
        run.offer(full, 12)
        run.await_text("CPU each; ", 4)
        held = find(r"CPU each; (\w+)", run.log.read_text()).split()[2:3] == ["held"]
        search.write_text(str(peak + guess * (15 if held else -15) // 100))
        print(name, "tried", peak)
    for run in runs:
        assert run.process.stdin
        run.process.stdin.close()


if __name__ == "__main__":
    {"losses": losses, "aged": aged, "shapes": shapes}[PART]()
    print("\n".join([run.line() for run in reversed(RUNS)]))

#!/usr/bin/env python3
"""Says where the servers' time went, from the files that sample.py wrote on them, compressed with gzip."""

import argparse
import gzip
import json
from collections.abc import Callable
from pathlib import Path

Sample = dict[str, float]
COMMITS = "regionfast_commits_total"


def read(path: Path) -> list[Sample]:
    samples: list[Sample] = []
    with gzip.open(path, "rt") as lines:
        for line in lines:
            if line.endswith("\n"):  # The last line may still have been being written.
                samples.append((samples[-1] if samples else {}) | json.loads(line))
    return samples


def rate(samples: list[Sample], counter: str, start: float, end: float) -> float:
    """Returns a counter's growth a second. A counter that fell belongs to a restarted process, and adds nothing."""
    values = [s.get(counter, 0) for s in samples if start <= s["time"] <= end + 0.5]
    return sum(max(0, b - a) for a, b in zip(values, values[1:], strict=False)) / (end - start)


def print_timeline(machines: list[list[Sample]], step: int) -> None:
    first, last = (int(machines[0][i]["time"]) for i in (0, -1))
    print("second  commits/s  elections/s  sick  stolen cores: median, most")
    for start in range(first, last - step, step):
        commits, elections, stolen = (
            sorted(rate(m, counter, start, start + step) for m in machines)
            for counter in (COMMITS, "regionfast_elections_total", "cpu_steal")
        )
        sick = sum(any(s.get("regionfast_sick") for s in m if start <= s["time"] < start + step) for m in machines)
        figures = f"{sum(commits):10.0f} {sum(elections):12.0f} {sick:5} {stolen[len(stolen) // 2]:7.1f} {stolen[-1]:5.1f}"
        print(f"{start - first:6} {figures}")


def print_table(machines: list[list[Sample]], start: float, end: float) -> None:
    def rates(is_wanted: Callable[[str], bool]) -> list[float]:
        return sorted(sum(rate(m, k, start, end) for k in m[-1] if is_wanted(k)) for m in machines)

    commits = sum(rates(COMMITS.__eq__))
    print(f"{commits:.0f} commits a second.\n")
    print("| Each second, on a server | Median | 90% | Most | All servers, for 1,000 commits |")
    print("| --- | --- | --- | --- | --- |")
    counters = ("cpu_", "disk_", "sent_", "tcp_", "regionfast_network_sent", "regionfast_slow_statement_seconds")
    more = ("regionfast_raftlog_syncs", "regionfast_prepares", "regionfast_admission_waits", "regionfast_long_queue")
    for name in sorted({k for m in machines for k in m[-1] if k.startswith(counters + more)}):
        v = rates(name.__eq__)
        if v[-1] > 0:
            cells = (v[len(v) // 2], v[len(v) * 9 // 10], v[-1], sum(v) / max(commits, 1) * 1000)
            print(f"| {name} | " + " | ".join(f"{c:,.2f}" if c < 100 else f"{c:,.0f}" for c in cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--between", type=int, nargs=2, metavar="SECOND", help="print a table for part of the timeline")
    parser.add_argument("--step", type=int, default=10, help="seconds in each line of the timeline")
    args = parser.parse_args()
    machines = [read(path) for path in args.files]
    if args.between:
        first = int(machines[0][0]["time"])
        print_table(machines, first + args.between[0], first + args.between[1])
    else:
        print_timeline(machines, args.step)


if __name__ == "__main__":
    main()

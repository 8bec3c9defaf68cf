#!/usr/bin/env python3
"""Writes a line of JSON each second, with those counters of this machine and of its node that have changed."""

import argparse
import json
import os
import time
import urllib.request
from pathlib import Path

TICKS = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def machine_counters() -> dict[str, float]:
    counters: dict[str, float] = {}
    ticks = Path("/proc/stat").read_text().split()[1:]
    for state, count in zip(CPU_STATES, ticks, strict=False):
        counters[f"cpu_{state}"] = int(count) / TICKS
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, _, rest = line.partition(":")
        fields = rest.split()
        counters[f"sent_bytes:{name.strip()}"] = int(fields[8])
        counters[f"sent_packets:{name.strip()}"] = int(fields[9])
    names, values = (s.split() for s in Path("/proc/net/snmp").read_text().splitlines() if s.startswith("Tcp:"))
    counters["tcp_retransmissions"] = int(values[names.index("RetransSegs")])
    for line in Path("/proc/diskstats").read_text().splitlines():
        fields = line.split()
        counters[f"disk_written_bytes:{fields[2]}"] = int(fields[9]) * 512
        counters[f"disk_busy:{fields[2]}"] = int(fields[12]) / 1000
    return counters


def process_cpu(program: str) -> float:
    """Returns the seconds of CPU that the running processes of a program have used."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        except (FileNotFoundError, ProcessLookupError):
            continue  # The process has ended.
        if name == program:
            fields = rest.split()
            ticks += int(fields[11]) + int(fields[12])
    return ticks / TICKS


def node_metrics(url: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(url, timeout=0.8) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {"answered": 0}
    pairs = (line.rsplit(" ", 1) for line in lines if not line.startswith(("#", "go_memstats")))
    return {"answered": 1} | {name: round(float(value), 4) for name, value in pairs}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--metrics", metavar="URL", help="the node's /metrics?scope=node")
    parser.add_argument("--program", action="append", default=["regionfast"], help="also count this program's CPU")
    args = parser.parse_args()
    last: dict[str, float] = {}
    while True:
        time.sleep(1 - time.time() % 1)
        now = {"time": round(time.time(), 3)} | machine_counters()
        now |= {f"cpu_of:{program}": process_cpu(program) for program in args.program}
        if args.metrics:
            now |= node_metrics(args.metrics)
        print(json.dumps({k: v for k, v in now.items() if last.get(k) != v}, separators=(",", ":")), flush=True)
        last |= now


if __name__ == "__main__":
    main()

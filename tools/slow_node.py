#!/usr/bin/env python3
"""Runs `regionfast bench ledger` on the model, with busy loops on the core of one node, and prints each second's p99.

    tools/slow_node.py --loops 5,0,1 --away eu-central -- bin/regionfast --rate 7500
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

MODEL = "--secure --nodes-per-region 3 --cores-per-region 3 --memory 3GiB --accounts 500000 --ranges 21000"
EVENTS = re.compile(r'(\d\d:\d\d\.\d).*msg="(this node (?:is sick|is too sick|is well|has less|takes SQL clients back))')


def cores_of(data: Path) -> set[int]:
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if os.fsencode(data) in (process / "cmdline").read_bytes().split(b"\0"):
                return os.sched_getaffinity(int(process.name))
        except OSError:  # It has ended meanwhile.
            continue
    raise SystemExit(f"no node runs on {data}")


def run(args: argparse.Namespace, folder: Path) -> None:
    command = [args.program, "bench", "ledger", *MODEL.split(), "--duration", f"{args.at + args.seconds * len(args.loops)}s"]
    command += ["--dir", str(folder / "nodes"), "--json", str(folder / "report.json"), *args.flags]
    if args.away:
        command += ["--lose", args.away, "--lose-at", "1s", "--no-sweep"]
    loops: list[subprocess.Popen[bytes]] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        try:
            for line in bench.stdout or []:
                if line.startswith(("RESULT", "VERDICT", "regionfast bench:")) or "attempts ended" in line:
                    print(line.strip()[:120])
                if line.endswith("transfers/s\n"):
                    cores = cores_of(folder / "nodes" / f"{args.node}.data")
                    time.sleep(args.at)
                    for count in args.loops:
                        print(count, "loops begin at", time.strftime("%M:%S", time.gmtime()))
                        for _ in range(count):
                            loops.append(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                            os.sched_setaffinity(loops[-1].pid, cores)
                        time.sleep(args.seconds)
                        for loop in loops:
                            loop.kill()
        finally:
            for loop in loops:
                loop.kill()


def report(args: argparse.Namespace, folder: Path) -> None:
    for log in sorted((folder / "nodes").glob("*.log")):
        if events := EVENTS.findall(log.read_text()):
            print(log.stem, "; ".join(f"{at} {what[10:]}" for at, what in events[-8:]))
    timeline = json.loads((folder / "report.json").read_text())["steps"][0]["timeline"]
    p99s = [round(second["transfers"]["p99_ms"]) for second in timeline]
    print("Before:", *p99s[: args.at])
    for i, count in enumerate(args.loops):
        phase = p99s[args.at + i * args.seconds :][: args.seconds]
        print(f"With {count} loops:", *phase, "; the worst from 3 s on:", max(phase[3:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node", default="us-east-2")
    parser.add_argument(
        "--loops",
        type=lambda text: [int(count) for count in text.split(",")],
        default=[1],
        help="how many run in each phase: one takes about half of the core, and five take five sixths",
    )
    parser.add_argument("--away", help="a region to kill first")
    parser.add_argument("--at", type=int, default=10, help="the second at which the loops begin")
    parser.add_argument("--seconds", type=int, default=10, help="the length of a phase")
    parser.add_argument("program")
    parser.add_argument("flags", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        run(args, Path(folder))
        report(args, Path(folder))


if __name__ == "__main__":
    main()

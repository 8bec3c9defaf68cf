#!/usr/bin/env python3
"""Runs the ledger's benchmark on separate machines. docs/benchmarking.md has the steps."""

import argparse
import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

REGIONS = ["us-east", "us-central", "us-west", "eu-west", "eu-central"]
PEER_PORT, SQL_PORT, HTTP_PORT, TEAM_PORT = 7400, 5432, 7480, 7500


@dataclass
class Machine:
    role: str  # "server" or "load"
    region: str
    host: str


def read_machines(folder: Path) -> list[Machine]:
    machines = [Machine(*line.split()) for line in (folder / "machines").read_text().splitlines()]
    return sorted(machines, key=lambda m: REGIONS.index(m.region))


def hosts(folder: Path, role: str) -> list[str]:
    return [m.host for m in read_machines(folder) if m.role == role]


def login(folder: Path, address: str, role: str) -> str:
    certs = folder / "certs"
    return (
        f"postgres://{role}@{address}/regionfast?sslmode=verify-full&sslrootcert={certs}/ca.crt"
        f"&sslcert={certs}/client.{role}.crt&sslkey={certs}/client.{role}.key"
    )


def prepare(folder: Path, nodes_per_machine: int) -> None:
    """Makes the certificates, and the file that describes the cluster to the benchmark."""
    for words in (["ca"], ["node", *hosts(folder, "server")], ["client", "admin"], ["client", "ledger_app"]):
        subprocess.run([folder / "regionfast", "cert", *words, "--certs", folder / "certs"], check=True)
    nodes: list[dict[str, str]] = []
    for machine in read_machines(folder):
        for i in range(nodes_per_machine if machine.role == "server" else 0):
            sql, http, peer = (f"{machine.host}:{port + i}" for port in (SQL_PORT, HTTP_PORT, PEER_PORT))
            number = sum(n["region"] == machine.region for n in nodes) + 1
            nodes.append(
                {
                    "name": f"{machine.region}-{number}",
                    "region": machine.region,
                    "dsn": login(folder, sql, "admin"),
                    "app_dsn": login(folder, sql, "ledger_app"),
                    "http": http,
                    "advertise": peer,
                }
            )
    (folder / "cluster.json").write_text(json.dumps({"system": "regionfast", "nodes": nodes}, indent=1))


def become_regionfast(folder: Path, words: list[str]) -> NoReturn:
    os.execv(folder / "regionfast", ["regionfast", *words])


def serve(folder: Path, host: str, bind: str, number: int, flags: list[str]) -> NoReturn:
    servers = [m for m in read_machines(folder) if m.role == "server"]
    region = next(m.region for m in servers if m.host == host)
    first_of_region = {m.region: m.host for m in reversed(servers)}
    options = {
        "--region": region,
        "--certs": str(folder / "certs"),
        "--advertise": f"{host}:{PEER_PORT + number}",
        "--listen": f"{bind}:{PEER_PORT + number}",
        "--sql": f"{bind}:{SQL_PORT + number}",
        "--http": f"{bind}:{HTTP_PORT + number}",
        "--join": ",".join(f"{h}:{PEER_PORT}" for h in first_of_region.values()),
    }
    become_regionfast(folder, ["start", *(word for pair in options.items() for word in pair), *flags])


def load(folder: Path, host: str, flags: list[str]) -> NoReturn:
    team = hosts(folder, "load")
    place = ["--team", ",".join(f"{h}:{TEAM_PORT}" for h in team), "--part", str(team.index(host))]
    cluster = ["--cluster", str(folder / "cluster.json"), "--real-network"]
    become_regionfast(folder, ["bench", "ledger", *cluster, *place, *flags])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path, help="has the program, and a file 'machines' of lines ROLE REGION HOST")
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("prepare").add_argument("--nodes-per-machine", type=int, default=1)
    serving = verbs.add_parser("serve", allow_abbrev=False, help="run a node; other flags go to 'regionfast start'")
    serving.add_argument("host")
    serving.add_argument("--bind", default="0.0.0.0")
    serving.add_argument("--number", type=int, default=0, help="which of this machine's nodes it is, from 0")
    verbs.add_parser("load", help="send load; other flags go to 'regionfast bench ledger'").add_argument("host")
    args, flags = parser.parse_known_args()
    folder = args.folder.resolve()
    if args.verb == "prepare":
        prepare(folder, args.nodes_per_machine)
    elif args.verb == "serve":
        serve(folder, args.host, args.bind, args.number, flags)
    else:
        load(folder, args.host, flags)


if __name__ == "__main__":
    main()

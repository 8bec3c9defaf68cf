"""Runs the commands of docs/upgrading.md, taken from that page, on seven nodes with TLS behind the example's HAProxy.

Run it from the repository: upgrade-by-the-manual.py 127.N EMPTY-FOLDER FIRST STEP...
FIRST is the binary to begin with. A step is roll=BINARY, stop=BINARY (all nodes at once), finalize or restore.
Each node has a folder that stands for its /usr/local/bin, and a script stands for systemctl.
"""
import os
import re
import shutil
import subprocess
import sys
import threading
import time
import uuid

import psycopg

net, work, first, *steps = sys.argv[1:]
regions = {"1.5": "east", "1.6": "east", "2.5": "central", "2.6": "central", "3.5": "west", "4.5": "eu1", "5.5": "eu2"}
nodes = {f"{net}.{end}": region for end, region in regions.items()}
one, proxy = next(iter(nodes)), net + ".1.100"
check, each_node, finalize, _ = re.findall(r"(?s)```sh\n(.*?)```", open("docs/upgrading.md").read())
proxy_text = open("docs/deploy/haproxy.cfg").read().replace("10.0.", net + ".")
os.chdir(work)
os.environ["REGIONFAST_CERTS"] = work + "/admin"
acknowledged: list[tuple[uuid.UUID, float, int]] = []
paying, done = threading.Event(), threading.Event()


def sh(commands: str, node: str = one, fails: bool = False) -> None:
    text = commands.replace("NODE", node).replace("/usr/local/bin", f"{work}/{node}")
    env = os.environ | {"PATH": f"{work}/{node}:{os.environ['PATH']}"}
    assert (subprocess.run(["bash", "-exc", text], env=env, timeout=180).returncode != 0) == fails


def write(path: str, text: str) -> None:
    with open(path, "w") as file:
        file.write(text)
    os.chmod(path, 0o755)


def systemctl(node: str) -> str:
    join = ",".join(n + ":7400" for n in nodes if n.endswith(".5"))
    return f"""#!/bin/bash
cd {work}/{node}
if [ -s pid ]; then kill $(cat pid); tail --pid $(cat pid) -s 0.05 -f /dev/null; rm pid; fi 2>/dev/null
[ $1 = stop ] && exit
REGIONFAST_WITNESS_DIR=$PWD/run REGIONFAST_PEERS_DIR=$PWD/cache ./regionfast start --data data --certs certs --memory 256MiB \\
  --region {nodes[node]} --listen {node}:7400 --sql {node}:5432 --http {node}:7480 --join {join} >>log 2>&1 &
echo $! >pid"""


def dsn(host: str, user: str) -> str:
    certs = f"{work}/{user}"
    return (f"host={host} user={user} dbname=regionfast sslmode=verify-full sslrootcert={certs}/ca.crt "
            f"sslcert={certs}/client.{user}.crt sslkey={certs}/client.{user}.key")


def pay() -> None:
    conn = None
    while not done.wait(0.05):
        paying.wait()
        began, key, tries = time.time(), uuid.uuid4(), 0
        while True:
            try:
                conn = conn or psycopg.connect(dsn(proxy, "app"))
                conn.execute("INSERT INTO payments VALUES (%s, now()) ON CONFLICT DO NOTHING", [key])
                time.sleep(0.02)
                conn.commit()
                break
            except psycopg.Error:
                conn, tries = None, tries + 1
                time.sleep(0.01)
        acknowledged.append((key, time.time() - began, tries))


def stop_all_and_start(binary: str, empty: bool = False) -> None:
    for node in nodes:
        sh("systemctl stop regionfast", node)
    for node in nodes:
        sh(f"install {binary} /usr/local/bin/regionfast", node)
        if empty:
            sh("cd /usr/local/bin; rm -rf data run cache", node)
        sh("systemctl start regionfast", node)
    if empty:
        sh("sleep 3; until regionfast init --host NODE:7400; do sleep 1; done")
    for node in nodes:
        sh("\n".join(each_node.splitlines()[2:]), node)


def start_archiver() -> subprocess.Popen[bytes]:
    fallback = f"{net}.2.5:7400,{net}.3.5:7400"
    return subprocess.Popen([f"{one}/regionfast", "archive", "archive", "--host", one + ":7400", "--fallback", fallback])


def report(step: str, since: int) -> None:
    so_far = list(acknowledged)
    stored = {row[0] for row in psycopg.connect(dsn(one, "admin")).execute("SELECT id FROM payments")}
    waits = sorted(wait for _, wait, _ in so_far[since:]) or [0]
    print(f"RESULT {step}: {len(so_far) - since} payments, {sum(tries > 0 for _, _, tries in so_far[since:])} sent again, "
          f"p99 {waits[len(waits) * 99 // 100]:.2f} s, longest {waits[-1]:.2f} s; "
          f"{sum(key not in stored for key, _, _ in so_far)} of all {len(so_far)} are missing", flush=True)


others: list[subprocess.Popen[bytes]] = []
try:
    sh(f"{first} cert ca --certs ca; for who in admin app; do {first} cert client $who --ca ca --certs $who; done")
    for node in nodes:
        os.mkdir(node)
        write(node + "/systemctl", systemctl(node))
        sh(f"{first} cert node NODE {proxy} --ca ca --certs NODE/certs", node)
    stop_all_and_start(first, empty=True)
    sh(f"""psql '{dsn(one, "admin")}' -c "CREATE TABLE payments (id uuid PRIMARY KEY, at timestamptz); CREATE ROLE app LOGIN;
        CREATE INDEX by_day ON payments (((at AT TIME ZONE 'Asia/Tokyo')::date)); GRANT SELECT, INSERT ON payments TO app" """)
    write("haproxy.cfg", proxy_text)
    others = [subprocess.Popen(["haproxy", "-n", "1000", "-f", "haproxy.cfg"]), start_archiver()]
    paying.set()
    for _ in range(8):
        threading.Thread(target=pay, daemon=True).start()
    time.sleep(5)
    sh("regionfast backup backups --host NODE:7400")
    for step in steps:
        verb, _, binary = step.partition("=")
        since = len(acknowledged)
        if verb == "roll":
            shutil.copy(binary, "regionfast-new")
            sh(check)
            for i, node in enumerate(nodes):
                sh(each_node, node)
                if i == 2:
                    sh(finalize.splitlines()[0])
        elif verb == "stop":
            stop_all_and_start(binary)
        elif verb == "finalize":
            sh(finalize + "sleep 15; regionfast upgrade status --host NODE:7400")
        elif verb == "restore":
            paying.clear()
            time.sleep(2)
            others[1].terminate()
            sh("systemctl stop regionfast")
            sh(f"{first} start --data NODE/data --certs NODE/certs --region east --listen {net}.9.9:7400 --sql {net}.9.9:5432 --http {net}.9.9:7480", fails=True)
            stop_all_and_start(first, empty=True)
            sh("regionfast restore backups --host NODE:7400")
        if verb in ("roll", "stop"):
            others[1].terminate()
            others[1].wait()
            others[1] = start_archiver()
        time.sleep(8)
        sh("regionfast backup list archive; regionfast backup verify archive --at latest || true")
        report(step, since)
finally:
    done.set()
    for process in others:
        process.kill()
    for node in nodes:
        subprocess.run(f"kill -9 $(cat {node}/pid)", shell=True)

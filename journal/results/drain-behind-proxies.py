"""Takes the steps of docs/upgrading.md on three nodes, and times payments through HAProxy and PgBouncer meanwhile.

Run it as root from the repository: drain-behind-proxies.py OLD NEW 127.N EMPTY-FOLDER
"""
import os
import re
import subprocess
import sys
import threading
import time
import uuid

import psycopg

old, new, net, work = sys.argv[1:]
nodes = [f"{net}.0.{i}" for i in (1, 2, 3)]
processes: list[subprocess.Popen[bytes]] = []
running: dict[str, subprocess.Popen[bytes]] = {}
results: dict[str, list[tuple[float, int]]] = {}


def spawn(name: str, *command: str, **env: str) -> subprocess.Popen[bytes]:
    log = open(f"{work}/{name}.log", "a")
    processes.append(subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | env))
    return processes[-1]


def sh(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def start(ip: str, binary: str) -> None:
    running[ip] = spawn(ip, binary, "start", "--insecure", "--data", f"{work}/{ip}", "--region", "r" + ip[-1], "--memory", "256MiB",
                        "--listen", ip + ":7400", "--sql", ip + ":5432", "--http", ip + ":7480", "--join", ",".join(n + ":7400" for n in nodes),
                        REGIONFAST_WITNESS_DIR=f"{work}/{ip}.witness", REGIONFAST_PEERS_DIR=f"{work}/{ip}.peers")


def await_healthy(ip: str, binary: str) -> None:
    sh(f"until curl -sf http://{ip}:7480/health/ready; do sleep 1; done >/dev/null")
    sh(f"until {binary} status --host {ip}:7400 | grep ' 0 degraded, 0 unavailable'; do sleep 1; done >/dev/null")


def haproxy(ip: str, hears: bool) -> tuple[str, int]:
    text = re.sub(r"(?m)^ *server .*\n", "", open("docs/deploy/haproxy.cfg").read()).replace("10.0.1.100", ip)
    text += "".join(f"    server n{i} {n}:5432\n" for i, n in enumerate(nodes))
    if not hears:
        text = text.replace("?draining=404", "").replace("    http-check disable-on-404\n", "")
    open(f"{work}/{ip}.cfg", "w").write(text)
    spawn(ip, "haproxy", "-n", "1000", "-f", f"{work}/{ip}.cfg")
    return ip, 5432


def pgbouncer(ip: str, hosts: str, at_once: bool) -> tuple[str, int]:
    text = re.sub(r"server_tls.*\n", "", open("docs/deploy/pgbouncer.ini").read()).replace("scram-sha-256", "trust")
    text = text.replace("127.0.0.1", ip).replace("host=10.0.1.100", "host=" + hosts).replace("/etc/pgbouncer", work) + "unix_socket_dir =\n"
    if not at_once:
        text = text.replace("server_login_retry = 0.1\n", "")
    open(f"{work}/{ip}.ini", "w").write(text)
    spawn(ip, "pgbouncer", "-u", "nobody", f"{work}/{ip}.ini")
    return ip, 6432


def pay(name: str, ip: str, port: int) -> None:
    conn = None
    while not done.wait(0.05):
        began, key, tries = time.time(), uuid.uuid4(), 0
        while True:
            try:
                conn = conn or psycopg.connect(host=ip, port=port, user="admin", dbname="regionfast", prepare_threshold=None)
                conn.execute("INSERT INTO payments VALUES (%s, now()) ON CONFLICT DO NOTHING", [key])
                time.sleep(0.02)
                conn.commit()
                break
            except psycopg.Error:
                conn, tries = None, tries + 1
                time.sleep(0.01)
        results.setdefault(name, []).append((time.time() - began, tries))


with open(f"{work}/userlist.txt", "w") as users:
    users.write('"admin" ""\n')
done = threading.Event()
try:
    for ip in nodes:
        start(ip, old)
    sh(f"until {old} init --host {nodes[0]}:7400; do sleep 1; done")
    for ip in nodes:
        await_healthy(ip, old)
    sh(f"""psql -h {nodes[0]} -U admin regionfast -c "CREATE TABLE payments (id uuid PRIMARY KEY, at timestamptz);
        CREATE INDEX by_day ON payments (((at AT TIME ZONE 'Asia/Tokyo')::date))" """)
    ways = {
        "HAProxy, as it was": haproxy(net + ".1.1", False),
        "HAProxy": haproxy(net + ".1.2", True),
        "PgBouncer's defaults, HAProxy as it was": pgbouncer(net + ".2.1", net + ".1.1", False),
        "PgBouncer's defaults, HAProxy": pgbouncer(net + ".2.2", net + ".1.2", False),
        "PgBouncer, HAProxy": pgbouncer(net + ".2.3", net + ".1.2", True),
        "PgBouncer's defaults, a list of nodes": pgbouncer(net + ".2.4", ",".join(nodes), False),
        "PgBouncer, a list of nodes": pgbouncer(net + ".2.5", ",".join(nodes), True),
    }
    time.sleep(3)
    clients = [threading.Thread(target=pay, args=(name, *way), daemon=True) for name, way in ways.items() for _ in range(4)]
    for client in clients:
        client.start()
    sh(f"{old} upgrade check {new} --host {nodes[0]}:7400")
    for was, now in (old, new), (new, old), (old, new):
        for ip in nodes:
            sh(f"{was} node drain --host {ip}:7400 >/dev/null")
            running[ip].terminate()
            running[ip].wait()
            start(ip, now)
            await_healthy(ip, now)
    sh(f"for c in status finalize status; do {new} upgrade $c --host {nodes[0]}:7400; done; sleep 5")
    done.set()
    for client in clients:
        client.join(16)
    for name in ways:
        waits = results[name]
        print(f"{name:42} {len(waits):5} payments, {sum(t > 0 for _, t in waits):3} sent again, longest {max(waits)[0]:.2f} s")
    print(sum(len(waits) for waits in results.values()), "acknowledged, and so many stored:", flush=True)
    sh(f"psql -At -h {nodes[0]} -U admin regionfast -c 'SELECT count(*) FROM payments'")
finally:
    for process in processes:
        process.kill()

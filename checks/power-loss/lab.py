"""Five regions under the rig, a ledger that remembers its commits, and verdicts."""
import concurrent.futures, fcntl, json, os, random, re, shutil, signal, struct, subprocess, sys, tempfile, threading, time
import urllib.request

import psycopg

BIN, RIG, NET = os.environ["REGIONFAST"], os.environ.get("RIG"), os.environ.get("NET", "127.53")
REGIONS = ["us-east", "us-central", "us-west", "eu-west", "eu-central"]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
XFS = os.environ.get("FS") == "xfs"
BEGAN = time.monotonic()
cleanups = []


class Bug(Exception):
    """The system did the wrong thing. Any other exception means that the check could not run."""


def say(*words):
    if os.environ.get("VERBOSE"):
        print(f"{time.monotonic() - BEGAN:7.1f}", *words, file=sys.stderr, flush=True)


def main(id, test):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        note = test()
        line, code = f"ok {id}" + (f" ({note})" if note else ""), 0
    except Bug as e:
        line, code = f"BUG {id}: {e}", 1
    except Exception as e:
        if os.environ.get("VERBOSE"):
            import traceback
            traceback.print_exc()
        line, code = f"ERROR {id}: {type(e).__name__}: {e}", 2
    finally:
        for undo in reversed(cleanups):
            try:
                undo()
            except Exception as e:
                print("cleaning up:", e, file=sys.stderr)
    print(" ".join(line.split()), flush=True)
    os._exit(code)


def scratch():
    folder = tempfile.mkdtemp(prefix="power-loss.")
    if os.environ.get("KEEP"):
        print("keeping", folder, file=sys.stderr)
    else:
        cleanups.append(lambda: shutil.rmtree(folder, ignore_errors=True))
    return folder


def sh(*command):
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(command)}: {done.stderr.strip() or done.stdout.strip()}")
    return done.stdout


def within(seconds, check, every=0.25):
    """Returns check's first true result, or None if there is none in time."""
    end = time.monotonic() + seconds
    while True:
        try:
            if result := check():
                return result
        except (psycopg.Error, OSError):
            pass
        if time.monotonic() > end:
            return None
        time.sleep(every)


def need(seconds, what, check):
    if not (result := within(seconds, check)):
        raise RuntimeError(f"no {what} after {seconds} s")
    return result


def each(items, do):
    with concurrent.futures.ThreadPoolExecutor(max(len(items), 1)) as pool:
        return list(pool.map(do, items))


class Disk:
    """A file system of its own, on a loop device: ext4, or xfs with FS=xfs. It needs root."""

    def __init__(self, path, mebibytes):
        self.path, self.image, self.mounted = path, path + ".img", False
        os.makedirs(path, exist_ok=True)
        with open(self.image, "wb") as f:
            f.truncate(mebibytes << 20)
        sh("mkfs.xfs", "-q", self.image) if XFS else sh("mkfs.ext4", "-q", "-m", "0", self.image)
        self.mount()
        cleanups.append(self.unmount)

    def mount(self):
        # While another process still refers to a file system that was shut down, a mount gets that dead one back.
        for attempt in range(100):
            sh("mount", "-o", "loop,discard", self.image, self.path)
            self.mounted = True
            try:
                probe = os.path.join(self.path, "probe")
                open(probe, "w").close()
                os.remove(probe)
                return
            except OSError:
                self.unmount()
                time.sleep(0.2)
        raise RuntimeError(f"{self.path} does not come back")

    def unmount(self):
        for attempt in range(100):
            if not self.mounted or subprocess.run(["umount", self.path], capture_output=True).returncode == 0:
                self.mounted = False
                return
            time.sleep(0.1)
        raise RuntimeError(f"cannot unmount {self.path}")

    def fail(self):
        """Stops the file system at once. Neither its journal nor its dirty pages are written, and all I/O gets EIO."""
        assert os.path.ismount(self.path)
        shutdown, no_log_flush = 0x8004587D, 2
        fd = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(fd, shutdown, struct.pack("I", no_log_flush))
        finally:
            os.close(fd)


class Node:
    """What can be asked of a node."""

    def connect(self, timeout=20):
        db = psycopg.connect(self.dsn, autocommit=True, connect_timeout=5, prepare_threshold=None)
        db.execute(f"SET statement_timeout = '{timeout}s'")
        return db

    def sql(self, text, args=None, timeout=20, stale=None):
        with self.connect(timeout) as db:
            if stale:
                db.execute(f"SET regionfast.max_staleness = '{stale}'")
            result = db.execute(text, args)
            return result.fetchall() if result.description else None

    def one(self, *args, **options):
        return self.sql(*args, **options)[0][0]

    def ready(self):
        try:
            return HTTP.open(self.http + "/health/ready", timeout=2).status == 200
        except OSError:
            return False

    def metric(self, name):
        text = HTTP.open(self.http + "/metrics?scope=node", timeout=5).read().decode()
        return sum(float(v) for v in re.findall(rf"^regionfast_{name}(?:{{.*}})? (\S+)$", text, re.M))

    def log(self):
        with open(self.log_file, errors="replace") as f:
            return f.read()

    def panic(self):
        found = re.search(r"^(panic: |fatal error: ).*", self.log(), re.M)
        return found and found.group(0)[:300]

    def command(self, *words, timeout=120):
        try:
            done = subprocess.run([BIN, *words, "--insecure", "--host", self.listen], capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as e:
            return 124, ((e.stdout or b"") + (e.stderr or b"")).decode()
        return done.returncode, done.stdout + done.stderr

    def id(self):
        with open(self.data + "/identity.json") as f:
            return json.load(f)["Node"]

    def healthy(self):
        return self.one("SELECT bool_and(healthy) FROM regionfast.ranges", timeout=5)

    def forget_stamp(self):
        """Loses the stamp page, as a reboot does."""
        shutil.rmtree(self.witness, ignore_errors=True)


WRAPPER = """#!/bin/bash
[ "$1" = start ] || exec "{bin}" "$@"
name=$(basename "$4" .data)
export REGIONFAST_WITNESS_DIR="{folder}/$name.witness"
exec "{bin}" "${{@:1:3}}" "{folder}/$name/data" "${{@:5}}" {flags}
"""


class Cluster:
    """Five regions under the rig, with the real round trips. With disk, each node has a file system of that many MiB."""

    def __init__(self, per_region=1, disk=None, encrypted=False, memory="256MiB"):
        self.folder = folder = scratch()
        names = [f"{region}-{i + 1}" for region in REGIONS for i in range(per_region)]
        disks = {name: Disk(f"{folder}/{name}", disk) if disk else os.mkdir(f"{folder}/{name}") for name in names}
        if encrypted:
            sh(BIN, "key", "new", folder + "/key")
        with open(folder + "/regionfast", "w") as f:
            f.write(WRAPPER.format(bin=BIN, folder=folder, flags=f"--encryption-key {folder}/key" if encrypted else ""))
        os.chmod(folder + "/regionfast", 0o755)
        rig = subprocess.Popen([RIG, "up", "--system", "regionfast", "--bin", folder + "/regionfast", "--nodes-per-region", str(per_region),
                                "--dir", folder + "/rig", "--net", NET, "--memory", memory, "--for", "2h",
                                "--one-machine"],  # a node's own mount namespace would keep the others' disks mounted
                               stderr=open(folder + "/rig.log", "w"))
        cleanups.append(lambda: (rig.terminate(), rig.wait()))
        while not os.path.exists(folder + "/rig/cluster.json"):
            if rig.poll() is not None:
                raise RuntimeError("the rig: " + open(folder + "/rig.log").read()[-300:])
            time.sleep(0.2)
        described = json.load(open(folder + "/rig/cluster.json"))
        self.url, self.nodes = described["control"], []
        for d in described["nodes"]:
            node = Node()
            node.name, node.region, node.dsn, node.http, node.disk = d["name"], d["region"], d["dsn"], d["http"], disks[d["name"]]
            node.data, node.witness, node.log_file = f"{folder}/{node.name}/data", f"{folder}/{node.name}.witness", f"{folder}/rig/{node.name}.log"
            node.listen = re.search(r" listen=(\S+)", node.log()).group(1)
            self.nodes.append(node)

    def control(self, path, nodes=None, **body):
        if nodes is not None:
            body["targets"] = [node.name for node in nodes]
        HTTP.open(urllib.request.Request(self.url + path, json.dumps(body).encode()), timeout=90).read()

    def partition(self, *sides):
        self.control("/partition", sides=[[node.name for node in side] for side in sides])

    def running(self, node):
        return next(n["running"] for n in json.load(HTTP.open(self.url + "/stats"))["nodes"] if n["name"] == node.name)

    def cut_power(self, nodes):
        """The processes stop, the disks lose all that was not synced, and the stamp pages go."""
        self.control("/pause", nodes)
        for node in nodes:
            node.disk.fail()
        self.control("/kill", nodes)
        for node in nodes:
            node.forget_stamp()
        each(nodes, lambda node: (node.disk.unmount(), node.disk.mount()))


class Ledger:
    """Transfers under idempotency keys, through every node. It remembers which were acknowledged and which refused."""

    ACCOUNTS = 2000

    def __init__(self, nodes, clients=8, padding=200, ranges=10):
        self.nodes, self.padding, self.acked, self.refused, self.wrong, self.errors = nodes, padding, {}, set(), [], {}
        self.last, self.last_at, self.numbers = None, time.monotonic(), iter(range(1, 1 << 40))
        self.stopping, self.clients, self.threads = threading.Event(), clients, []
        with nodes[0].connect(60) as db:
            db.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL)")
            db.execute("CREATE TABLE transfers (payer int, id bigint, payee int, amount int, note bytea, PRIMARY KEY (payer, id))")
            db.execute("CREATE INDEX by_payee ON transfers (payee, id)")
            db.execute(f"INSERT INTO accounts SELECT g, 0 FROM generate_series(0, {self.ACCOUNTS - 1}) g")
            step = self.ACCOUNTS // ranges
            for table in "accounts", "transfers":
                db.execute(f"SELECT regionfast.split_at('{table}', k) FROM generate_series({step}, {self.ACCOUNTS - 1}, {step}) k")
        cleanups.append(self.stopping.set)

    def start(self):
        self.stopping.clear()
        self.threads = [threading.Thread(target=self.client, args=(node, i), daemon=True) for node in self.nodes for i in range(self.clients)]
        for thread in self.threads:
            thread.start()

    def stop(self):
        self.stopping.set()
        end = time.monotonic() + 40
        for thread in self.threads:
            thread.join(max(end - time.monotonic(), 0))

    def client(self, node, number):
        db = None
        while not self.stopping.is_set():
            id = None
            try:
                db = db or node.connect(15)
                if number == 0 and (last := self.last):  # a read must see every commit that was acknowledged before it
                    if not db.execute("SELECT 1 FROM transfers WHERE payer = %s AND id = %s", last).fetchall():
                        self.wrong.append(f"a read through {node.name} missed the acknowledged transfer {last[1]}")
                id, amount = next(self.numbers), random.randint(1, 99)
                payer, payee = random.sample(range(self.ACCOUNTS), 2)
                db.execute(f"""BEGIN; SELECT set_config('regionfast.idempotency_key', 'k{id}', true);
                    UPDATE accounts SET balance = balance - {amount} WHERE id = {payer};
                    UPDATE accounts SET balance = balance + {amount} WHERE id = {payee};
                    INSERT INTO transfers VALUES ({payer}, {id}, {payee}, {amount}, '\\x{os.urandom(self.padding).hex()}'); COMMIT""")
                self.acked[id] = self.last_at = time.monotonic()
                self.last = (payer, id)
            except psycopg.Error as e:
                self.errors[e.sqlstate] = self.errors.get(e.sqlstate, 0) + 1
                if id and e.sqlstate in ("40001", "40P01", "57P03", "53000", "53100"):
                    self.refused.add(id)
                if db:
                    db.close()
                db = None
                time.sleep(0.2)
        if db:
            db.close()

    def check(self, node, stale=None, timeout=60):
        """Reads everything through a node: with stale, from the replicas nearest to it. Raises Bug if anything is amiss."""
        known_by = time.monotonic() - (stale or 0)
        # The clients go on meanwhile. copy() is atomic, but listing the items is not: a collection can let them in.
        acked, refused = {id for id, at in self.acked.copy().items() if at < known_by}, set(self.refused)
        with node.connect(timeout) as db:
            if stale:
                db.execute(f"SET regionfast.max_staleness = '{stale}s'")
            db.execute("BEGIN READ ONLY")
            transfers = db.execute("SELECT id, payer, payee, amount FROM transfers").fetchall()
            balances = dict(db.execute("SELECT id, balance FROM accounts").fetchall())
            indexed = {r[0] for r in db.execute("SELECT id FROM transfers WHERE payee >= 0 ORDER BY payee, id")}
            keys = {int(r[0][1:]) for r in db.execute("SELECT key FROM regionfast.idempotency_keys")}
            db.execute("COMMIT")
        ids, how = {t[0] for t in transfers}, f"through {node.name}" + (" with bounded staleness" if stale else "")
        for _, payer, payee, amount in transfers:
            balances[payer] = balances.get(payer, 0) + amount
            balances[payee] = balances.get(payee, 0) - amount
        for count, what in ((len(acked - ids), "acknowledged transfers are missing"), (len(refused & ids), "refused transfers are there"),
                            (sum(b != 0 for b in balances.values()), "balances differ from their transfers"),
                            (len(indexed ^ ids), "index entries differ from the table"), (len(keys ^ ids), "keys differ from the transfers"),
                            (self.ACCOUNTS - len(balances), "accounts are missing")):
            if count:
                raise Bug(f"{count} {what}, read {how}")
        if self.wrong:
            raise Bug(self.wrong[0])
        return len(ids)

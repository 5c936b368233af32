"""A zonemeta cluster with one anonymous network namespace per node. Needs root, iproute2 and nftables.

The calling process moves into a new namespace with a bridge, so nothing touches the host's network.
"""

import ctypes
import http.client
import json
import multiprocessing
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid

BINARY = os.path.abspath(os.path.join(os.environ.get("ZONEMETA_BIN_DIR", "target/release"), "zonemeta"))
PORT = int(os.environ.get("ZONEMETA_BASE_PORT", "10000"))
PROXY = 100
ADDED_ZONES = {}
LIBC = ctypes.CDLL(None, use_errno=True)


class SetupError(Exception):
    pass


def get_address(node):
    return f"10.77.0.{node}"


def get_zone(node):
    return ADDED_ZONES.get(node, "abc"[(node - 1) % 3])


def generate_request_id(bucket, key):
    value = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    value[6] = value[6] & 0x0F | 0x70
    value[8] = value[8] & 0x3F | 0x80
    return f"{uuid.UUID(bytes=bytes(value))}:{bucket}/{key}"


def run(command, text=None):
    result = subprocess.run(command.split(), input=text, text=True, capture_output=True, check=False)
    if result.returncode:
        raise SetupError(f"{command}: {result.stderr}")
    return result.stdout


def build_tls_context(directory):
    context = ssl.create_default_context(cafile=f"{directory}/administrator/ca.pem")
    context.load_cert_chain(f"{directory}/administrator/certificate.pem", f"{directory}/administrator/key.pem")
    return context


class Cluster:
    def __init__(
        self,
        node_count,
        settings="worker_count = 1\nshards_per_node = 4\nmemory_mib = 512\n",
        directory=None,
        has_proxy=False,
        node_settings=None,
    ):
        self.nodes = list(range(1, node_count + 1))
        self.settings, self.has_proxy, self.is_temporary = settings, has_proxy, directory is None
        self.directory = directory or tempfile.mkdtemp(prefix="zonemeta-")
        self.holders, self.processes, self.rulesets = {}, {}, {}
        self.node_settings, self.local = node_settings or {}, threading.local()

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.processes.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        if self.is_temporary:
            shutil.rmtree(self.directory, ignore_errors=True)

    def zone(self, name):
        return [node for node in self.nodes if get_zone(node) == name]

    def enter(self, node):
        return f"nsenter --net=/proc/{self.holders[node].pid}/ns/net"

    def add_host(self, node):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.holders[node] = holder
        holder.stdout.readline()
        run(
            "ip -batch -",
            f"link add veth{node} type veth peer name eth0 netns {holder.pid}\nlink set veth{node} master bridge0 up\n",
        )
        run(
            f"{self.enter(node)} ip -batch -",
            f"link set lo up\naddress add {get_address(node)}/24 dev eth0\nlink set eth0 up\n",
        )

    def start(self):
        if LIBC.unshare(0x40000000):
            raise SetupError("cannot create a network namespace; run as root")
        run(
            "ip -batch -",
            "link set lo up\nlink add bridge0 address 02:00:00:00:00:01 type bridge\n"
            "address add 10.77.0.254/24 dev bridge0\nlink set bridge0 up\n",
        )
        members = " ".join(f"{get_zone(node)}={get_address(node)}:{PORT}" for node in self.nodes)
        run(f"{BINARY} admin init --output-dir {self.directory} {members}")
        self.tls = build_tls_context(self.directory)
        for node in self.nodes:
            self.add_host(node)
            self.apply_settings(node)
        for node in self.nodes:
            self.start_node(node)
        run(f"{BINARY} admin bootstrap --credentials {self.directory}/administrator")
        if self.has_proxy:
            run(f"{BINARY} admin add-proxy --output-dir {self.directory} --role administrator {get_address(PROXY)}")
            self.add_host(PROXY)
            self.start_node(PROXY)
        if not self.wait_until_healthy(60):
            raise SetupError("the cluster did not start")

    def add_node(self, zone):
        node = max(set(self.holders) - {PROXY}) + 1
        result = self.run_cli(f"admin add-node --output-dir {self.directory} {zone}={get_address(node)}:{PORT}")
        if result.returncode:
            raise SetupError(result.stderr)
        ADDED_ZONES[node] = zone
        self.nodes.append(node)
        self.add_host(node)
        self.apply_settings(node)
        self.start_node(node)
        return node

    def apply_settings(self, node):
        path = f"{self.directory}/node-{node}/node.toml"
        text = open(path).read()  # noqa: SIM115
        open(path, "w").write(self.settings + self.node_settings.get(node, "") + text)  # noqa: SIM115

    def get_endpoints(self):
        return ",".join(f"{get_address(node)}:{PORT}" for node in self.nodes)

    def start_node(self, node):
        arguments = f"node --config {self.directory}/node-{node}/node.toml"
        if node == PROXY:
            address = get_address(PROXY)
            arguments = (
                f"proxy --endpoint {self.get_endpoints()} --listen-address {address}:{PORT} --threads 2 "
                f"--http-address {address}:{PORT + 1} --credentials {self.directory}/proxy-administrator@{address}"
            )
        with open(f"{self.directory}/node-{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(
                f"{self.enter(node)} setpriv --pdeathsig KILL {BINARY} {arguments}".split(), stdout=log, stderr=log
            )

    def kill(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.processes.pop(node).wait()

    def send_signal(self, number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(number)

    def wipe(self, node):
        shutil.rmtree(f"{self.directory}/node-{node}/data", ignore_errors=True)

    def set_rules(self, rules):
        """Each rule is (source, destination, nftables statement). It replaces all earlier rules."""
        for node in self.holders:
            ruleset = "".join(
                f"ip saddr {get_address(source)} {statement}\n"
                for source, destination, statement in rules
                if destination == node
            )
            if ruleset != self.rulesets.get(node, ""):
                self.rulesets[node] = ruleset
                run(
                    f"{self.enter(node)} nft -f -",
                    "table inet faults\ndelete table inet faults\ntable inet faults {\n"
                    f"chain input {{\ntype filter hook input priority 0;\n{ruleset}}}\n}}\n",
                )

    def run_cli(self, arguments, timeout_s=150):
        command = f"{BINARY} --endpoint {self.get_endpoints()} --credentials {self.directory}/administrator {arguments}"
        try:
            return subprocess.run(command.split(), capture_output=True, text=True, timeout=timeout_s, check=False)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", "timed out")

    def send(self, node, method, path, body=None, timeout_s=8):
        connections = self.local.__dict__
        connection, process, used_at = connections.pop(node, (None, None, 0))
        if not connection or process is not self.processes.get(node) or time.monotonic() - used_at > 20:
            connection = http.client.HTTPSConnection(get_address(node), PORT + 1, timeout=timeout_s, context=self.tls)
        elif connection.sock:
            connection.sock.settimeout(timeout_s)
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            data = response.read()
            connections[node] = (connection, self.processes.get(node), time.monotonic())
            return response.status, data
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, json.dumps({"error": {"code": "connection_error", "message": repr(error)}}).encode()

    def call(self, node, operation, **fields):
        """Returns "ok" or the error code, and the body."""
        status, body = self.send(
            node, "POST", f"/v1/{operation}", json.dumps(fields).encode(), fields.get("timeout_ms", 5000) / 1000 + 3
        )
        body = json.loads(body)
        return "ok" if status == 200 else body["error"]["code"], body

    def get_shards(self, node, timeout_ms=2000):
        code, status = self.call(node, "get_status", timeout_ms=timeout_ms)
        return [status["controller"], *status["shards"]] if code == "ok" else None

    def list_problems(self):
        problems = [
            f"node {node} is not ready"
            for node in self.nodes
            if self.send(node, "GET", "/health", timeout_s=2)[0] != 200
        ]
        shards = self.get_shards(self.nodes[0])
        if shards is None:
            return problems + ["no status"]
        return problems + [
            shard for shard in shards if shard["leader"] is None or len(shard["voters"]) != 3 or shard["standbys"]
        ]

    def wait_until_healthy(self, timeout_s):
        deadline = time.monotonic() + timeout_s
        while self.list_problems():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.3)
        return True

    def find_probe_keys(self, bucket="probes"):
        """Creates a bucket, and returns one of its keys for each shard."""
        if self.call(1, "create_bucket", bucket=bucket, stripe_count=1024)[0] != "ok":
            raise SetupError("cannot create a bucket")
        keys, shard_count = {}, len(self.get_shards(1)) - 1
        for index in range(5000):
            keys.setdefault(self.call(1, "locate_key", bucket=bucket, key=f"p{index}")[1]["shard_id"], f"p{index}")
            if len(keys) == shard_count:
                break
        return keys

    def put(self, node, bucket, key, **fields):
        return self.call(node, "put_object", bucket=bucket, key=key, size=1, checksum="00", locations=[], **fields)

    def measure_write_delays(self, node, keys, limit_s, bucket="probes"):
        """Returns, by shard, the seconds until a put through `node` succeeded, or None if none did."""
        started_at, delays = time.monotonic(), dict.fromkeys(keys)
        while (
            waiting := [shard for shard in keys if delays[shard] is None]
        ) and time.monotonic() - started_at < limit_s:
            requests = [
                {"bucket": bucket, "key": keys[shard], "size": 1, "checksum": "00", "locations": []}
                for shard in waiting
            ]
            body = self.call(node, "batch_put_objects", requests=requests, timeout_ms=1000)[1]
            for shard, result in zip(waiting, body.get("results", []), strict=False):
                if "error" not in result:
                    delays[shard] = round(time.monotonic() - started_at, 1)
            time.sleep(0.1)
        return delays

    def start_writers(self, node, bucket, duration_s, writer_count=4):
        """Starts processes that put small records without a gap. Returns them, and their count of successes."""
        context = multiprocessing.get_context("fork")
        put_count, deadline = context.Value("q", lock=False), time.monotonic() + duration_s

        def write_records():
            self.local = threading.local()
            while time.monotonic() < deadline:
                if self.put(node, bucket, f"k{put_count.value % 100}")[0] == "ok":
                    put_count.value += 1
                time.sleep(0.001)

        writers = [context.Process(target=write_records, daemon=True) for _ in range(writer_count)]
        for writer in writers:
            writer.start()
        return writers, put_count

    def fill(self, node, size_mib, bucket="probes"):
        """Writes records of 4 KiB under random keys."""
        for _ in range(size_mib * 2):
            requests = [
                {
                    "bucket": bucket,
                    "key": os.urandom(8).hex(),
                    "size": 1,
                    "checksum": "00",
                    "locations": [],
                    "metadata": {"m": os.urandom(2048).hex()},
                }
                for _ in range(128)
            ]
            self.call(node, "batch_put_objects", requests=requests, timeout_ms=10000)

    def start_catch_up(self, nodes, entry_node, size_mib):
        """Kills `nodes`, and starts them once they have missed `size_mib` and every shard has standbys."""
        self.kill(*nodes)
        self.fill(entry_node, size_mib)
        deadline = time.monotonic() + 40
        while not all(shard["standbys"] for shard in self.get_shards(entry_node)):
            if time.monotonic() > deadline:
                raise SetupError("not every shard has standbys")
            time.sleep(0.5)
        for node in nodes:
            self.start_node(node)


def summarize_delays(delays):
    unwritable = sorted(shard for shard, delay in delays.items() if delay is None)
    slowest = max((delay for delay in delays.values() if delay is not None), default=None)
    return f"{len(unwritable)} of {len(delays)} shards unwritable {unwritable}; the others took up to {slowest} s"


def run_main(main):
    """`main` takes whether this is the control, and returns whether the behavior is right, and a description."""
    try:
        is_right, description = main("--control" in sys.argv)
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(f"{'PASS' if is_right else 'FAIL'}: {description}")
    sys.exit(0 if is_right else 1)

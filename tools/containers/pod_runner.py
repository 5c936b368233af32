"""Runs the pod of a manifest in namespaces, with its command, user, mounts and probes. Requires root.

It stands in for a kubelet and a container runtime. The root file system has only the binary and its libraries.
"""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tempfile
import uuid
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from conftest import PROGRAM_DIRECTORY, TIMEOUT_S, wait_until

DOCKERFILE = (Path(__file__).parents[2] / "Dockerfile").read_text()
ENTRYPOINT = json.loads(re.findall(r"^ENTRYPOINT (.*)", DOCKERFILE, re.MULTILINE)[0])
BINARY_DIRECTORY = re.findall(r"^COPY .*/dist/zonemeta (.*)", DOCKERFILE, re.MULTILINE)[0]


class NetworkNamespace:
    def __init__(self, cleanup: ExitStack) -> None:
        # `cat` echoes only after `unshare` has created the namespace, and exits with its standard input.
        command = ["unshare", "--net", "cat"]
        holder = cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        os.write(holder.stdin.fileno(), b"\n")
        assert holder.stdout.readline()
        self.pid, self.prefix = holder.pid, ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]

    def configure_links(self, *commands: str) -> None:
        subprocess.run([*self.prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class PodNetwork(NetworkNamespace):
    """A bridge in its own namespace, from which the probes come. A hosts file per pod stands in for DNS."""

    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(cleanup)
        self.directory, self.cleanup, self.pod_count = directory, cleanup, 0
        self.addresses: dict[str, str] = {}
        self.hosts_paths: set[Path] = set()
        self.configure_links("link add pods type bridge", "address add 10.0.0.254/24 dev pods", "link set pods up")

    def attach_pod(self, host_name: str, hosts_path: Path) -> tuple[NetworkNamespace, str]:
        namespace, self.pod_count = NetworkNamespace(self.cleanup), self.pod_count + 1
        link, address = f"pod{self.pod_count}", f"10.0.0.{self.pod_count}"
        self.configure_links(f"link add {link} master pods up type veth peer eth0 netns {namespace.pid}")
        namespace.configure_links(f"address add {address}/24 dev eth0", "link set eth0 up", "link set lo up")
        self.addresses[host_name] = address
        self.update_hosts(hosts_path)
        return namespace, address

    def freeze_hosts(self, hosts_path: Path) -> None:
        """Keeps the addresses in `hosts_path`, as a DNS cache does, until it is passed to `update_hosts`."""
        self.hosts_paths.remove(hosts_path)

    def update_hosts(self, hosts_path: Path) -> None:
        self.hosts_paths.add(hosts_path)
        for path in self.hosts_paths:
            path.write_text("".join(f"{ip} {name}\n" for name, ip in self.addresses.items()))


class Pod:
    """`sources` has the directory of each Secret and of each volume claim, by name."""

    def __init__(self, network: PodNetwork, host_name: str, spec: dict[str, Any], sources: dict[str, Path]) -> None:
        self.network, self.spec, [self.container] = network, spec, spec["containers"]
        self.directory = Path(tempfile.mkdtemp(dir=network.directory))
        self.hosts_path = self.directory / "hosts"
        self.namespace, self.address = network.attach_pod(host_name, self.hosts_path)
        self.volumes = sources | {volume["name"]: self._create_volume(volume, sources) for volume in spec["volumes"]}
        for mount in self.container["volumeMounts"]:
            os.chown(self.volumes[mount["name"]], 0, spec["securityContext"]["fsGroup"])
            self.volumes[mount["name"]].chmod(0o2775)
        self.change_boot_id()

    def _create_volume(self, volume: dict[str, Any], sources: dict[str, Path]) -> Path:
        parent = "/dev/shm" if volume.get("emptyDir") == {"medium": "Memory"} else self.directory
        directory = Path(self.network.cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        if "emptyDir" not in volume:
            for source in sources[volume["secret"]["secretName"]].iterdir():
                path = shutil.copy(source, directory)
                os.chown(path, 0, self.spec["securityContext"]["fsGroup"])
                os.chmod(path, volume["secret"]["defaultMode"])
        return directory

    def change_boot_id(self) -> None:
        (self.directory / "boot_id").write_text(f"{uuid.uuid4()}\n")

    def build_command(self, arguments: list[str]) -> list[str]:
        """Returns a command that runs `arguments` as process 1 of a new container, on one core."""
        root, binary = self.directory / "root", PROGRAM_DIRECTORY / "zonemeta"
        libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", binary], text=True))
        mounts = [(Path(path), path, "ro") for path in [*libraries, "/dev/null", "/dev/urandom"]]
        mounts += [
            (binary, f"{BINARY_DIRECTORY}zonemeta", "ro"),
            (self.hosts_path, "/etc/hosts", "ro"),
        ]
        mounts += [(self.directory / "boot_id", "/proc/sys/kernel/random/boot_id", "ro")]
        for mount in self.container["volumeMounts"]:
            mounts.append((self.volumes[mount["name"]], mount["mountPath"], "ro" if mount.get("readOnly") else "rw"))
        (root / "proc").mkdir(parents=True, exist_ok=True)
        (root / "etc").mkdir(exist_ok=True)
        (root / "etc/nsswitch.conf").write_text("hosts: files\n")
        steps = [["mount", "--bind", "-o", "ro", root, root], ["mount", "-t", "proc", "proc", root / "proc"]]
        for source, path, mode in mounts:
            (target := root / path.lstrip("/")).parent.mkdir(parents=True, exist_ok=True)
            target.mkdir(exist_ok=True) if source.is_dir() else target.touch()
            steps.append(["mount", "--bind", "-o", mode, source, target])
        user = "{runAsUser}:{runAsGroup}".format(**self.spec["securityContext"])
        environment = [f"{variable['name']}={variable['value']}" for variable in self.container.get("env", [])]
        steps.append(["exec", "env", "-i", f"PATH={BINARY_DIRECTORY}", *environment, shutil.which("chroot")])
        steps[-1] += [f"--userspec={user}", root, *arguments]
        script = " && ".join(shlex.join(map(str, step)) for step in steps)
        cores = sorted(os.sched_getaffinity(0))
        limits = ["taskset", "-c", str(cores[self.namespace.pid % len(cores)]), "setpriv", "--no-new-privs"]
        return [*self.namespace.prefix, *limits, "unshare", "--mount", "--pid", "--fork", "sh", "-c", script]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output(self.build_command(list(arguments)), text=True, timeout=TIMEOUT_S)

    def start_container(self) -> None:
        with open(self.directory / "log", "w") as log:
            self.process = subprocess.Popen(self.build_command([*ENTRYPOINT, *self.container["args"]]), stderr=log)
        self.network.cleanup.callback(self.stop_container, signal.SIGKILL)
        wait_until(lambda: self.process.poll() is not None or self.run_probe("livenessProbe") != 0)
        assert self.process.poll() is None, self.read_log()

    def stop_container(self, signal_number: int) -> int:
        """Returns the exit status."""
        if self.process.poll() is None:
            for pid in Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split():
                os.kill(int(pid), signal_number)
        return self.process.wait(TIMEOUT_S)

    def read_log(self) -> str:
        return (self.directory / "log").read_text()

    def run_probe(self, name: str) -> int:
        return self.fetch_status(**self.container[name]["httpGet"])

    def fetch_status(self, path: str, port: str) -> int:
        """Returns the status of a plain GET from outside the pod, or 0 without a response."""
        [number] = [entry["containerPort"] for entry in self.container["ports"] if entry["name"] == port]
        options = ["--silent", "--noproxy", "*", "--max-time", "10", "-o", "/dev/null", "-w", "%{http_code}"]
        command = [*self.network.prefix, "curl", *options, f"http://{self.address}:{number}{path}"]
        return int(subprocess.run(command, capture_output=True, check=False).stdout)

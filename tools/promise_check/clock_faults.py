"""Fault scenarios of one zone's clocks. They require x86-64 and a C compiler, for clock_offset.c."""

import asyncio
import contextlib
import platform
import shutil
import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path

from client import RunError
from cluster import Node
from metrics import read_metric
from runbook_procedures import RunbookInjector

# Far above the tolerance of the checks, and below the five minutes from which a write may be refused.
WALL_OFFSET_S = 60
PAUSE_S = 3
STEP_INTERVAL_S = 3


def can_offset_clocks() -> bool:
    return platform.machine() == "x86_64" and shutil.which("cc") is not None


class ClockFaultInjector(RunbookInjector):
    def list_scenarios(self) -> dict[str, Callable[[], Awaitable[None]]]:
        scenarios = {"step_wall_clocks": self.step_wall_clocks, "pause_with_stopped_clocks": self.stop_clocks}
        return super().list_scenarios() | (scenarios if can_offset_clocks() else {})

    @contextlib.asynccontextmanager
    async def control_clocks(self, nodes: list[Node]) -> AsyncIterator[Callable[[float, float], None]]:
        """Restarts `nodes`, yields a function that sets their wall and monotonic offsets, and then reboots them."""
        with tempfile.TemporaryDirectory() as directory, tempfile.NamedTemporaryFile(buffering=0) as file:
            library_path, source_path = Path(directory, "clock_offset.so"), Path(__file__).with_name("clock_offset.c")
            command = ["cc", "-shared", "-fPIC", "-o", str(library_path), str(source_path), "-ldl"]
            await asyncio.to_thread(subprocess.run, command, check=True)

            def set_offsets(wall_offset_s: float, monotonic_offset_s: float) -> None:
                self.record_step(f"clock offsets {wall_offset_s:.1f} s and {monotonic_offset_s:.1f} s", nodes)
                file.seek(0)
                file.write(struct.pack("qq", int(wall_offset_s * 1e9), int(monotonic_offset_s * 1e9)))

            set_offsets(0, 0)
            prefix = ["env", f"LD_PRELOAD={library_path}", f"CLOCK_OFFSET_FILE={file.name}"]
            self.stop_nodes(nodes, signal.SIGKILL)
            for node in nodes:
                node.command = prefix + node.command
            self.revive_nodes(nodes, signal.SIGKILL)
            for node in nodes:
                node.command = node.command[len(prefix) :]
            await self.wait_for_recovery()
            await asyncio.sleep(STEP_INTERVAL_S)
            yield set_offsets
        self.power_off_nodes(nodes)
        self.revive_nodes(nodes, signal.SIGKILL)

    async def require_clock_error(self, node: Node, expected_s: float) -> None:
        """Shows that the offset has reached the node."""
        error_ms = (await read_metric(node.http_address, "zonemeta_clock_error_milliseconds")).get("", 0)
        if abs(abs(error_ms) / 1000 - abs(expected_s)) > 1:
            raise RunError(f"node {node.id} reports a clock error of {error_ms} ms; expected {expected_s} s")

    async def step_wall_clocks(self) -> None:
        """One zone's clocks step before another zone's outage, or during it."""
        stepped_zone, lost_zone, _ = self.shuffle_zones()
        async with self.control_clocks(stepped_zone) as set_offsets:
            for before_sign, during_sign in ((1, 1), (-1, -1), (0, -1), (0, 1)):
                before_s, during_s = before_sign * WALL_OFFSET_S, during_sign * WALL_OFFSET_S
                set_offsets(before_s, 0)
                await asyncio.gather(self.measure_write_availability([]), asyncio.sleep(STEP_INTERVAL_S))
                await self.require_clock_error(stepped_zone[0], before_s)
                self.stop_nodes(lost_zone, signal.SIGKILL)
                await asyncio.gather(self.measure_write_availability(lost_zone), asyncio.sleep(STEP_INTERVAL_S))
                set_offsets(during_s, 0)
                await asyncio.gather(self.measure_write_availability(lost_zone), asyncio.sleep(STEP_INTERVAL_S))
                self.revive_nodes(lost_zone, signal.SIGKILL)
                await self.wait_for_recovery()

    async def stop_clocks(self) -> None:
        """A node pauses with all its clocks, as a virtual machine can: once alone, and once during a zone's outage."""
        paused_zone, other_zone, _ = self.shuffle_zones()
        nodes = [self.random.choice(paused_zone)]
        for lost_zone in ([], other_zone):
            async with self.control_clocks(nodes) as set_offsets:
                self.stop_nodes(lost_zone, signal.SIGKILL)
                await asyncio.gather(self.measure_write_availability(lost_zone), asyncio.sleep(STEP_INTERVAL_S))
                self.stop_nodes(nodes, signal.SIGSTOP)
                # Measured from a later time than the stop, so that no clock of the node goes backward.
                await asyncio.sleep(0.02)
                start_s = time.monotonic()
                await asyncio.sleep(PAUSE_S)
                offset_s = start_s - time.monotonic()
                set_offsets(offset_s, offset_s)
                self.revive_nodes(nodes, signal.SIGSTOP)
                await asyncio.gather(self.measure_write_availability(lost_zone), asyncio.sleep(STEP_INTERVAL_S))
                self.revive_nodes(lost_zone, signal.SIGKILL)
                await self.wait_for_recovery()
            await self.wait_for_recovery()

"""Checks zonemeta's promises from outside. Exits with status 1 on any violation."""

import argparse
import asyncio
import shutil
import sys
import unittest
from pathlib import Path

from client import RunError
from clock_faults import can_offset_clocks
from cluster import Cluster
from contract import probe_contract
from entry_point import configure_process, write_report
from fault_run import run_faults
from history import Violation
from namespaces import enter_namespaces

MAX_SLICE_COUNT = 16


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__)
    add_option = parser.add_argument
    add_option("--binary", type=Path, default=Path("target/release/zonemeta"))
    add_option("--output-dir", type=Path, required=True, help="must not exist")
    add_option("--nodes", type=int, nargs="+", default=[3, 9], help="node counts")
    add_option("--seed", type=int, nargs="+", default=[1], help="one run per seed and node count")
    add_option("--base-port", type=int, default=21000)
    add_option("--duration-s", type=float, default=60, help="minimum time under faults per run")
    add_option("--rate", type=int, default=2000, help="maximum scenarios started per second")
    add_option("--faults", nargs="+", default=[], help="fault scenarios (default: all)")
    add_option("--repeat", type=int, default=1, help="runs of each scenario per round")
    add_option("--slice", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"), help="part of the scenarios")
    add_option("--memory-mib", type=int, help="memory_mib of the initial nodes of a fault run")
    add_option("--only", choices=("contract", "faults"), help="run one of the two parts")
    options = parser.parse_args()
    if not options.binary.is_file():
        parser.error(f"--binary {options.binary} is not a file")
    if options.output_dir.exists():
        parser.error(f"--output-dir {options.output_dir} already exists")
    if not 0 <= options.slice[0] < options.slice[1] <= MAX_SLICE_COUNT:
        parser.error(f"--slice is {options.slice}; expected 0 <= INDEX < COUNT <= {MAX_SLICE_COUNT}")
    if options.repeat < 1:
        parser.error(f"--repeat is {options.repeat}; expected at least 1")
    return options


async def run_part(options: argparse.Namespace, node_count: int, seed: int | None) -> bool:
    """Runs the faults of `seed`, or the contract probes if it is None. True if it passes."""
    name = "contract" if seed is None else f"nodes-{node_count}-seed-{seed}"
    directory = options.output_dir.resolve() / name
    directory.mkdir(parents=True)
    cluster = Cluster(options.binary.resolve(), node_count, options.base_port, directory)
    try:
        await cluster.start()
        if options.memory_mib and seed is not None:
            await cluster.restart_with_setting("memory_mib", options.memory_mib)
        part = probe_contract(cluster) if seed is None else run_faults(cluster, options, seed)
        violations, statistics = await part
    except RunError as error:
        violations, statistics = [Violation("recovery", str(error))], {}
    finally:
        cluster.stop()
    write_report(directory, violations, statistics)
    if not violations:
        for data_directory in directory.glob("cluster/*/data"):
            shutil.rmtree(data_directory)
    return not violations


def run_checks() -> bool:
    options = parse_arguments()
    configure_process()
    if not enter_namespaces():
        print("skipping the scenarios with network faults or full disks: they require root, nft and ip")
    if not can_offset_clocks():
        print("skipping the scenarios with clock faults: they require x86-64 and cc")
    self_tests = unittest.defaultTestLoader.loadTestsFromNames(["test_checker", "test_client", "test_feature_checks"])
    results = [unittest.TextTestRunner().run(self_tests).wasSuccessful()]
    parts: list[tuple[int, int | None]] = []
    if options.only != "faults":
        parts.append((options.nodes[0], None))
    if options.only != "contract":
        parts += [(node_count, seed) for seed in options.seed for node_count in options.nodes]
    results += [asyncio.run(run_part(options, node_count, seed)) for node_count, seed in parts]
    return all(results)


if __name__ == "__main__":
    sys.exit(0 if run_checks() else 1)

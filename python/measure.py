"""Times puts and gets from one thread, singly and in batches. Usage: measure.py HTTP_ADDRESS"""

import os
import sys
import time
from collections.abc import Callable

import zonemeta

BUCKET = "measure-python"
DURATION_S = 2


def measure_calls(batch_size: int, call: Callable[[int], object]) -> int:
    """Runs `call` with a counter, prints the figures, and returns the number of calls."""
    latencies_ms: list[float] = []
    start = time.perf_counter()
    while (call_start := time.perf_counter()) - start < DURATION_S:
        call(len(latencies_ms))
        latencies_ms.append((time.perf_counter() - call_start) * 1000)
    count = len(latencies_ms)
    p50, p99 = (sorted(latencies_ms)[count * percent // 100] for percent in (50, 99))
    print(f" | {count * batch_size / (call_start - start):.0f}/s, p50 {p50:.2f} ms, p99 {p99:.2f} ms", end="")
    return count


def measure_records(client: zonemeta.Client, location_count: int, metadata_bytes: int, batch_size: int) -> None:
    locations = [zonemeta.Location(volume_id, os.urandom(16).hex()) for volume_id in range(location_count)]
    checksum, metadata, prefix = os.urandom(32).hex(), {"name": "x" * metadata_bytes}, os.urandom(4).hex()

    def list_keys(number: int) -> list[str]:
        return [f"{prefix}/{number}/{index}.jpg" for index in range(batch_size)]

    def put_keys(keys: list[str]) -> None:
        if batch_size == 1:
            client.put_object(BUCKET, keys[0], size=1, checksum=checksum, locations=locations, metadata=metadata)
        else:
            puts = (zonemeta.Put(BUCKET, key, 1, checksum, locations, metadata) for key in keys)
            assert all(isinstance(result, zonemeta.Written) for result in client.batch_put_objects(puts))

    def get_keys(keys: list[str]) -> None:
        if batch_size == 1:
            client.get_object(BUCKET, keys[0])
        else:
            gets = (zonemeta.Get(BUCKET, key) for key in keys)
            assert all(isinstance(result, zonemeta.Record) for result in client.batch_get_objects(gets))

    print(f"{location_count} | {batch_size}", end="")
    count = measure_calls(batch_size, lambda number: put_keys(list_keys(number)))
    measure_calls(batch_size, lambda number: get_keys(list_keys(number % count)))
    print()


with zonemeta.Client(sys.argv[1:]) as connected:
    connected.create_bucket(BUCKET)
    print("locations | batch size | put | get")
    for shape in [(3, 64, 1), (3, 64, 1000), (1000, 8000, 1), (1000, 8000, 32)]:
        measure_records(connected, *shape)

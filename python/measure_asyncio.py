"""Times puts and gets of `AsyncClient`, from one task and from many. Usage: measure_asyncio.py HTTP_ADDRESS [CREDENTIALS]

The bucket `photos` must exist.
"""

import asyncio
import itertools
import os
import sys
import time
from collections.abc import Awaitable, Callable

import zonemeta

DURATION_S = 2


async def measure_calls(task_count: int, call: Callable[[int], Awaitable[object]]) -> int:
    """Runs `call` with a counter, prints the figures, and returns the number of calls."""
    latencies_ms: list[float] = []
    counter, start, cpu_start = itertools.count(), time.perf_counter(), time.process_time()

    async def repeat_calls() -> None:
        while (call_start := time.perf_counter()) - start < DURATION_S:
            await call(next(counter))
            latencies_ms.append((time.perf_counter() - call_start) * 1000)

    await asyncio.gather(*(repeat_calls() for _ in range(task_count)))
    count = len(latencies_ms)
    rate, cpu_us = count / (time.perf_counter() - start), (time.process_time() - cpu_start) * 1e6 / count
    print(f" | {rate:.0f}/s, p50 {sorted(latencies_ms)[count // 2]:.2f} ms, CPU {cpu_us:.0f} µs", end="")
    return count


async def measure_records(
    client: zonemeta.AsyncClient, location_count: int, metadata_bytes: int, task_count: int
) -> None:
    locations = [zonemeta.Location(volume_id, os.urandom(16).hex()) for volume_id in range(location_count)]
    checksum, metadata, prefix = os.urandom(32).hex(), {"name": "x" * metadata_bytes}, os.urandom(4).hex()

    async def put_key(number: int) -> None:
        await client.put_object(
            "photos", f"{prefix}/{number}", size=1, checksum=checksum, locations=locations, metadata=metadata
        )

    async def get_key(number: int) -> None:
        assert (await client.get_object("photos", f"{prefix}/{number % key_count}")).locations == locations

    print(f"{location_count} | {task_count}", end="")
    key_count = await measure_calls(task_count, put_key)
    await measure_calls(task_count, get_key)
    print()


async def measure_shapes(address: str, credentials: str | None = None) -> None:
    async with zonemeta.AsyncClient([address], credentials=credentials) as client:
        print("locations | tasks | put | get")
        for shape in [(3, 64, 1), (3, 64, 256), (1000, 8000, 1), (1000, 8000, 32)]:
            await measure_records(client, *shape)


asyncio.run(measure_shapes(*sys.argv[1:]))

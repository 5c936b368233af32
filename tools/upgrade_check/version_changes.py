"""Adapts the previous release's workload to the two changes of cluster version 7 that its checker would report.

The load's processes import the main module again, so the replacements apply in them too.
"""

import asyncio
import os
from pathlib import Path

import client
from history import Json
from model_workload import ModelWorkload
from object_model import KeyState

read_complete_response = client.read_response
build_any_write = ModelWorkload.build_write


def get_flag_path() -> Path:
    return Path(os.environ["RUNTIME_DIRECTORY"], "unique-locations")


def stop_reusing_locations() -> None:
    """Version 7 refuses a put of a relocated location, which the previous release's model expects to succeed."""
    get_flag_path().touch()


def build_write(workload: ModelWorkload, state: KeyState, is_alone: bool) -> tuple[str, Json]:
    return build_any_write(workload, state, is_alone and not get_flag_path().exists())


async def read_response(reader: asyncio.StreamReader) -> tuple[int, dict[str, str], Json]:
    """Removes the new field that a node returns, and a proxy of the previous release does not."""
    status, headers, body = await read_complete_response(reader)
    body.pop("is_marker_deleted", None)
    return status, headers, body


client.read_response = read_response
ModelWorkload.build_write = build_write

"""Tests of the time limit on a response."""

import asyncio
import time
import unittest
from unittest import mock

import client
from history import NOT_SENT, Call

TIMEOUT_S = 0.4


@mock.patch.object(client, "MARGIN_TICK_COUNT", 1)
class ResponseTimeTests(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.call = Call("put_object", {}, 1, 0, 0, NOT_SENT)

    async def test_exclude_stall_of_event_loop_before_send(self) -> None:
        with self.assertRaises(TimeoutError):
            async with client.limit_response_time(self.call, TIMEOUT_S):
                time.sleep(TIMEOUT_S)  # noqa: ASYNC251
                self.call.sent_s = time.monotonic()
                await asyncio.sleep(30)
        self.assertGreaterEqual(time.monotonic() - self.call.sent_s, TIMEOUT_S)

    async def test_include_wait_for_connection(self) -> None:
        with self.assertRaises(TimeoutError):
            async with client.limit_response_time(self.call, TIMEOUT_S):
                for _ in range(10):
                    await asyncio.sleep(client.MARGIN_TICK_S)

"""The checks of feeds, restores, holds and scans accept correct records and reject doctored copies."""

import copy
import unittest
from collections.abc import Sequence
from unittest.mock import AsyncMock, Mock, patch

from check_feed import ExpectedChange, FeedRead, Restore, check_feed, check_restore
from check_garbage import Blob, check_holds
from feature_workload import FeatureRecord, FeatureWorkload, compute_usage
from history import Call, Json, format_time_ms
from object_model import KeyState

TARGET = {"bucket": "b", "key": "k"}
CONTENT: Json = {"size": 5, "checksum": "00", "metadata": {}, "locations": [{"volume_id": 1, "blob_id": "aa"}]}
RELOCATED = {"revision": 3, "locations": [{"volume_id": 2, "blob_id": "bb"}]}
FIRST, SECOND = (TARGET | CONTENT | {"version": n, "revision": n, "is_delete_marker": False} for n in (1, 2))


def build_state() -> KeyState:
    """Has two puts, a relocation of the first version, and a delete marker."""
    state = KeyState(is_versioned=True)
    state.put_object(CONTENT, {"version": 1})
    state.put_object(CONTENT, {"version": 2})
    state.relocate_object({"version": 1, "if_revision": 1} | RELOCATED, {"version": 1, "revision": 3})
    state.delete_object({}, {"version": 4})
    return state


def build_changes() -> dict[tuple[str, str], list[ExpectedChange]]:
    """The changes commit at about 100, 200, 300 and 400 ms."""
    return {("b", "k"): [ExpectedChange(c, 100 * n - 10, 100 * n + 10) for n, c in enumerate(build_state().changes, 1)]}


def build_page(numbers: Sequence[int], resolved_ms: int, offset_ms: int = 0) -> Json:
    bodies = build_state().changes
    changes = [bodies[n - 1] | TARGET | {"committed_at": format_time_ms(100 * n + offset_ms)} for n in numbers]
    return {"changes": changes, "cursor": "c", "resolved_time": format_time_ms(resolved_ms)}


def count_feed_violations(*pages: Json, start_time_ms: int = 0) -> int:
    read = FeedRead(["b"], start_time_ms, {"p": ""})
    messages = [message for page in pages for message in read.add_page("p", page)]
    return len(messages) + len(list(check_feed([read], build_changes())))


class FeedTest(unittest.TestCase):
    def test_accept_the_changes_between_the_start_and_the_resolved_time(self) -> None:
        self.assertEqual(count_feed_violations(build_page([1, 2], 250), build_page([3, 4], 500)), 0)
        self.assertEqual(count_feed_violations(build_page([2, 3], 350), start_time_ms=150), 0)

    def test_reject_missing_repeated_late_and_wrong_changes(self) -> None:
        altered = build_page([1, 2, 3, 4], 500)
        altered["changes"][2]["record"]["locations"] = []
        for pages in (
            *([build_page(numbers, 500)] for numbers in ([2, 3, 4], [1, 2, 4], [1, 2, 3], [1, 2, 2, 3, 4], [])),
            [build_page([1], 200), build_page([2, 3, 4], 500)],
            [build_page([1, 2, 3, 4], 500, offset_ms=-20)],
            [altered],
        ):
            self.assertGreater(count_feed_violations(*pages), 0, pages)

    def test_require_the_restored_state_with_its_last_locations(self) -> None:
        for as_of_ms, backup_end_ms, entries, violation_count in (
            (150, 250, [FIRST], 0),
            (250, 500, [FIRST | RELOCATED, SECOND], 0),
            (250, 500, [FIRST, SECOND], 1),
            (150, 250, [FIRST, SECOND], 1),
            (450, 500, [FIRST | RELOCATED, SECOND], 1),
            (150, 250, [], 1),
        ):
            violations = check_restore(Restore(as_of_ms, backup_end_ms, entries), build_changes())
            self.assertEqual(len(list(violations)), violation_count, (as_of_ms, entries))

    def test_require_removed_version_to_follow_relocation_of_shared_locations(self) -> None:
        own, shared, other, *moved = ({"volume_id": n, "blob_id": f"0{n}", "length": 7} for n in range(5))
        for is_removed in (False, True):
            state = KeyState(is_versioned=True)
            state.put_object(CONTENT | {"locations": [own, shared]}, {"version": 1})
            state.put_object(CONTENT | {"locations": [other, shared]}, {"version": 2})
            if is_removed:
                state.delete_object({"version": 1}, {"version": 1})
            state.relocate_object({"version": 2, "if_revision": 2, "locations": moved}, {"version": 2, "revision": 3})
            changes = {("b", "k"): [ExpectedChange(c, 100 * n, 100 * n) for n, c in enumerate(state.changes, 1)]}
            for location in (shared, *moved):
                violations = check_restore(Restore(150, 500, [FIRST | {"locations": [own, location]}]), changes)
                is_expected = location == (moved[1] if is_removed else shared)
                self.assertEqual(len(list(violations)), int(not is_expected), (is_removed, location))

    def test_reject_held_garbage(self) -> None:
        listing = Call("list_garbage", {}, 1, 5, 6, 200, {"entries": [CONTENT]})
        for hold, violation_count in (((2, 9), 1), ((4, 9), 0), ((2, 5), 0)):
            self.assertEqual(len(list(check_holds([listing], {"aa": Blob("k", 3)}, [hold]))), violation_count)

    def test_compute_usage(self) -> None:
        usage = {name: value for name, value in compute_usage([build_state()]).items() if value}
        self.assertEqual(usage, {"noncurrent_count": 2, "noncurrent_bytes": 10, "delete_marker_count": 1})


class ScanTest(unittest.IsolatedAsyncioTestCase):
    async def count_violations(self, entries: list[Json], volume_ids: Sequence[int] = ()) -> int:
        record = FeatureRecord(states={("b", "k"): build_state()}, changes=build_changes())
        client = Mock(random=Mock(choice=lambda options: options[0]))
        with patch("feature_workload.scan_bucket", AsyncMock(return_value=copy.deepcopy(entries))):
            await FeatureWorkload(client, client, record).check_scan("b", list(volume_ids))
        return len(record.violations)

    async def test_require_each_lasting_version_once(self) -> None:
        entries: list[Json] = [
            FIRST | RELOCATED,
            SECOND,
            TARGET | {"version": 4, "revision": 4, "is_delete_marker": True},
        ]
        self.assertEqual(await self.count_violations(entries), 0)
        for doctored in (entries[1:], [*entries, SECOND], [FIRST, *entries[1:]], [*entries, SECOND | {"version": 9}]):
            self.assertEqual(await self.count_violations(doctored), 1, doctored)

    async def test_require_each_key_on_a_volume(self) -> None:
        self.assertEqual([await self.count_violations([], [volume_id]) for volume_id in (2, 3)], [1, 0])

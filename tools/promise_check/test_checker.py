"""The checker accepts a correct history and rejects each doctored copy of it."""

import unittest

from check_availability import Timeline, check_availability, list_client_outages, parse_faults
from check_garbage import Blob, check_garbage
from check_responses import check_responses
from checker import check_history
from history import Call, Json, Outage
from object_model import KeyState, Result, list_next_states
from shard_waits import Exemption

OBJECT = {"bucket": "b", "key": "d/k"}


def build_call(operation: str, request: Json, start_s: float, result: Json | str) -> Call:
    """Returns a call of 0.5 s. A string `result` is an error code."""
    if isinstance(result, dict):
        return Call(operation, request, 1, start_s, start_s + 0.5, 200, result, listing_id="l")
    statuses = {"precondition_failed": 412, "retry_later": 503, "outcome_unknown": 504}
    error = {"code": result, "message": "m", "retry_after_ms": 1, **request}
    status = statuses.get(result, 404)
    return Call(operation, request, 1, start_s, start_s + 0.5, status, {"error": error}, True)


def build_record(version: int) -> Json:
    return {**OBJECT, "size": 1, "checksum": f"0{version}", "content_digest": f"digest-{version}"}


def build_put(version: int, start_s: float, error_code: str = "", **condition: int) -> Call:
    identity = {"request_id": f"id-{version}"}
    result = error_code or {"version": version, **identity}
    return build_call("put_object", build_record(version) | identity | condition, start_s, result)


def build_get(version: int, start_s: float, **changes: str) -> Call:
    record = build_record(version) | {"version": version} | changes
    return build_call("get_object", OBJECT, start_s, record)


def build_lookup(version: int, start_s: float, outcome: str) -> Call:
    result = {"outcome": outcome} | ({"version": version} if outcome == "committed" else {})
    return build_call("get_outcome", {"request_id": f"id-{version}"}, start_s, result)


def build_listing(start_s: float, versions: list[int], prefixes: list[str]) -> Call:
    objects = [build_record(version) | {"version": version} for version in versions]
    request = {"bucket": "b", "delimiter": "/" if prefixes else ""}
    result = {"objects": objects, "common_prefixes": prefixes}
    return build_call("list_objects", request, start_s, result)


def list_broken_promises(*extra_calls: Call) -> set[str]:
    """Checks `extra_calls` with a history whose write 5 commits between 3 s and 6.5 s."""
    calls = [
        build_call("create_bucket", {"bucket": "b"}, 0, {}),
        build_put(2, 1, if_absent=True),
        build_get(2, 2),
        build_put(5, 3, "outcome_unknown", if_version=2),
        build_lookup(5, 6, "committed"),
        *extra_calls,
    ]
    calls.sort(key=lambda call: call.start_s)
    return {violation.promise for violation in check_history(calls, [Outage(1, 20, 21)])}


class CheckerTest(unittest.TestCase):
    def assert_rejected(self, promise: str, *extra_calls: Call) -> None:
        self.assertIn(promise, list_broken_promises(*extra_calls))

    def test_accept_correct_history(self) -> None:
        broken_promises = list_broken_promises(
            build_get(2, 4),
            build_get(5, 5),
            build_put(2, 7, if_absent=True),
            build_put(9, 8, "precondition_failed", if_version=2),
            build_listing(9, [5], []),
            Call("get_object", OBJECT, 1, 20, 22, 0),
        )
        self.assertEqual(broken_promises, set())

    def test_reject_wrong_reads(self) -> None:
        self.assert_rejected("linearizability", build_get(2, 7))
        self.assert_rejected("linearizability", build_get(5, 2))
        self.assert_rejected("linearizability", build_get(5, 4), build_get(2, 5))
        self.assert_rejected("linearizability", build_get(5, 7, content_digest="other"))
        self.assert_rejected("linearizability", build_call("get_object", OBJECT, 7, "no_such_key"))
        self.assert_rejected("linearizability", build_put(9, 7, "retry_later"), build_get(9, 8))

    def test_reject_wrong_writes(self) -> None:
        self.assert_rejected("linearizability", build_put(3, 7))
        self.assert_rejected("linearizability", build_put(9, 7, if_version=2))
        self.assert_rejected("linearizability", build_put(9, 7, "precondition_failed", if_version=5))

    def test_reject_wrong_outcomes(self) -> None:
        replay = build_put(2, 7)
        replay.response["version"] = 9
        self.assert_rejected("outcomes", replay)
        self.assert_rejected("outcomes", build_lookup(5, 4, "not_committed"))
        self.assert_rejected("outcomes", build_put(9, 7, "retry_later"), build_lookup(9, 8, "committed"))

    def test_reject_wrong_listings(self) -> None:
        self.assert_rejected("linearizability", build_listing(7, [], []))
        self.assert_rejected("linearizability", build_listing(7, [2], []))
        self.assert_rejected("listings", build_listing(7, [5, 5], []))
        self.assert_rejected("listings", build_listing(7, [], ["d/", "e/"]))

    def test_reject_wrong_bucket_results(self) -> None:
        self.assert_rejected("linearizability", build_call("delete_bucket", {"bucket": "b"}, 7, {}))
        self.assert_rejected("buckets", build_call("create_bucket", {"bucket": "b"}, 7, {}))
        self.assert_rejected("buckets", build_call("get_object", OBJECT, 7, "no_such_bucket"))

    def test_reject_commit_after_lookup_without_bucket(self) -> None:
        lookup = build_call("get_outcome", {"request_id": "id-2"}, -1, "no_such_bucket")
        self.assert_rejected("outcomes", lookup)

    def test_exempt_only_shards_that_wait_for_lost_nodes(self) -> None:
        waiting = {"leader": None, "voters": [1, 2, 3], "awaited_nodes": [3], "repair_bytes": 0}
        changes: list[Json] = [
            {},
            {"awaited_nodes": []},
            {"awaited_nodes": [2, 3]},
            {"voters": [4, 2, 3]},
            {"leader": 2},
            {"leader": 2},
            {},
        ]
        status = {"shards": [waiting | change | {"id": index} for index, change in enumerate(changes)]}
        self.assertEqual(Exemption({3}, {1}).list_waiting_probes(status, set(range(6))), {0, 5})
        self.assertEqual(Exemption({3}, set()).list_waiting_probes(status, set(range(6))), set())
        repairing = {"shards": [waiting | {"id": 0, "repair_bytes": 1}]}
        self.assertEqual(Exemption({3}, {1}).list_waiting_probes(repairing, {0}), set())
        before_split = {"shards": status["shards"][:6]}
        self.assertEqual(Exemption({3}, {1}, before_split).list_waiting_probes(status, set(range(6))), {5})

    def test_reject_wrong_responses(self) -> None:
        self.assert_rejected("explicit_answer", Call("get_object", OBJECT, 1, 7, 8, 0))
        self.assert_rejected("errors", build_call("get_object", OBJECT, 7, "outcome_unknown"))
        nodes = [{"id": index, "zone": zone} for index, zone in enumerate("aab")]
        status = {"nodes": nodes, "controller": {"voters": [0, 2]}, "shards": [{"voters": [0, 1, 2]}]}
        self.assert_rejected("placement", build_call("get_status", {}, 7, status))
        status["nodes"] = [{"id": index, "zone": zone} for index, zone in enumerate("aabc")]
        status["shards"] = [{"voters": [0, 1, 2, 3]}]
        self.assert_rejected("placement", build_call("get_status", {}, 7, status))


def build_result(operation: str, request: Json, **response: object) -> Result:
    return Result(operation, {"size": 1, "checksum": "00", "locations": [], "metadata": {}} | request, response)


class ObjectModelTest(unittest.TestCase):
    def test_prefers_the_order_of_revisions(self) -> None:
        content: Json = {"size": 1, "checksum": "", "metadata": {}, "locations": [{"blob_id": "aa"}]}
        state = KeyState(is_versioned=True)
        state.put_object(content, {"version": 1})
        state.delete_object({}, {"version": 2})
        relocation = {"version": 1, "if_revision": 1, "locations": []}
        results = [
            Result("relocate_object", relocation, {"version": 1, "revision": 4}),
            Result("put_object", content | {"locations": []}, {"version": 3}),
        ]
        self.assertEqual([each.get_relocated_blob_ids() for each in list_next_states(state, results)], [{"aa"}, set()])

    def count_orders(self, *results: Result) -> int:
        """Applies `results` to a key with version 5 and the open upload 6."""
        state = KeyState(is_versioned=False)
        self.assertTrue(state.apply_result(build_result("put_object", {}, version=5)))
        self.assertTrue(state.apply_result(build_result("create_upload", {}, upload_id=6)))
        return len(list_next_states(state, list(results)))

    def test_accept_one_of_two_conflicting_writes(self) -> None:
        relocation = build_result("relocate_object", {"if_revision": 5}, version=5, revision=7)
        completion = build_result("complete_upload", {"upload_id": 6, "parts": []}, version=8)
        self.assertEqual(self.count_orders(relocation, completion), 1)
        self.assertEqual(self.count_orders(relocation, relocation), 0)
        self.assertEqual(self.count_orders(completion, build_result("abort_upload", {"upload_id": 6})), 0)

    def test_reject_wrong_version_and_wrong_error(self) -> None:
        self.assertEqual(self.count_orders(build_result("delete_object", {}, version=5)), 0)
        failure = build_result("put_object", {"if_version": 5}, error={"code": "precondition_failed"})
        self.assertEqual(self.count_orders(failure), 0)

    def test_check_garbage(self) -> None:
        entry = {"garbage_id": "g", "key": "k", "locations": [{"blob_id": "01"}]}
        listing = build_call("list_garbage", {"min_age_ms": 1000}, 5, {"entries": [entry]})
        acknowledgement = build_call("acknowledge_garbage", {"garbage_ids": ["g"]}, 4, {})
        for calls, blobs, violation_count in (
            ([listing], {"01": Blob("k", 3), "02": Blob("k")}, 0),
            ([listing], {"01": Blob("k")}, 1),
            ([listing], {"01": Blob("k", 5)}, 1),
            ([listing], {}, 1),
            ([], {"01": Blob("k", 3)}, 1),
            ([acknowledgement, listing], {"01": Blob("k", 3)}, 1),
        ):
            self.assertEqual(len(list(check_garbage(calls, blobs))), violation_count)


class AvailabilityTest(unittest.TestCase):
    """Nodes 1 and 4 are in one zone. No write is acknowledged from 20 s to 35 s, and node 2 is not ready until 30 s."""

    def setUp(self) -> None:
        ready = [(second, second + 0.1) for second in map(float, range(200))]
        self.timeline = Timeline({1: "a", 2: "b", 3: "c", 4: "a"}, 1000)
        self.timeline.ready_intervals = {1: ready, 2: ready[30:], 3: ready[150:], 4: ready}
        self.timeline.probe_times_s = {"b/k": [18, 20, 35, 37]}

    def list_broken_promises(self, text: str) -> list[str]:
        return [each.promise for each in check_availability(self.timeline, parse_faults(text, self.timeline))]

    def test_require_writes_while_two_zones_are_intact(self) -> None:
        for text in ("", "1020 1040 down 1 4", "1020 1040 down 1\n1032 1033 isolated 2"):
            self.assertEqual(self.list_broken_promises(text), ["availability"], text)
        for text in ("1020 1026 down 1 2 # comment", "1020 1040 isolated 1\n1010 1011 down 2"):
            self.assertEqual(self.list_broken_promises(text), [], text)

    def test_require_writes_after_a_tolerated_second_failure(self) -> None:
        self.timeline.zones = {node_id: "abc"[(node_id - 1) % 3] for node_id in range(1, 10)}
        self.timeline.ready_intervals = dict.fromkeys(self.timeline.zones, self.timeline.ready_intervals[1])
        self.timeline.probe_times_s = {"b/k": [99, 115]}
        third_failure = "1010 1120 down 1 4 7\n1050 1120 down 3\n1100 1120 down 2"
        for text, expected in (
            ("1070 1120 down 1 4 7\n1100 1120 down 2", ["availability"]),
            ("1071 1120 down 1 4 7\n1100 1120 down 2", []),
            ("1070 1120 down 1 4 7\n1100 1120 down 2 5", []),
            (third_failure, []),
        ):
            self.assertEqual(self.list_broken_promises(text), expected, text)
        self.timeline.repaired_times_s = {3: [90]}
        self.assertEqual(self.list_broken_promises(third_failure), ["availability"])

    def test_allow_insufficient_storage_only_for_writes_while_a_disk_is_full(self) -> None:
        self.assertEqual(self.list_broken_promises("1020 1040 full 1"), [])
        response = {"error": {"code": "insufficient_storage", "message": "full"}}
        for text, operation, expected_count in (
            ("1020 1040 full 1", "put_object", 0),
            ("1020 1040 full 1", "get_object", 1),
            ("1020 1040 down 1", "put_object", 1),
            ("1001 1002 full 1", "put_object", 1),
        ):
            outages = list_client_outages(self.timeline, parse_faults(text, self.timeline))
            violations = list(check_responses([Call(operation, {}, 2, 30, 31, 507, response)], outages))
            self.assertEqual(len(violations), expected_count, (text, operation))

    def test_require_recovery(self) -> None:
        self.assertIn("recovery", self.list_broken_promises("1000 1001 down 3"))
        self.assertIn("recovery", self.list_broken_promises("1300 1301 down 1"))
        self.assertNotIn("recovery", self.list_broken_promises("1000 1040 down 3"))

    def test_excuse_only_nodes_that_are_down(self) -> None:
        faults = parse_faults("1005 1006 down 1 2\n1005 1006 isolated 4", self.timeline)
        self.assertEqual(list_client_outages(self.timeline, faults), [Outage(1, 5, 15), Outage(2, 5, 30.1)])

    def test_reject_malformed_faults(self) -> None:
        for text in ("1", "2 1 down 1", "1 inf down 1", "1 2 slow 1", "1 2 down", "1 2 down 9", "1 2 down x"):
            with self.assertRaisesRegex(ValueError, "line 1"):
                parse_faults(text, self.timeline)

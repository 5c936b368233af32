"""A reference model of one key: its versions, its uploads and the blobs that they reference."""

import copy
import itertools
from dataclasses import dataclass, field

from check_keys import fails_condition
from history import Json

CONTENT_FIELDS = ("size", "checksum", "locations", "metadata")


@dataclass
class Result:
    """A write and its definitive response."""

    operation: str
    request: Json
    response: Json


@dataclass
class KeyState:
    is_versioned: bool
    highest_version: int = 0
    highest_upload_id: int = 0
    # Records and delete markers by version, in the form of `list_versions` entries.
    versions: dict[int, Json] = field(default_factory=dict)
    # Parts by upload ID and part number, in the form of `list_parts` entries.
    uploads: dict[int, dict[int, Json]] = field(default_factory=dict)
    # The version that each completed upload created.
    completions: dict[int, int] = field(default_factory=dict)
    # By version, the blobs that relocations released from it, or while it or its predecessors were current.
    relocated_blob_ids: dict[int, set[str]] = field(default_factory=dict)
    # The entries that the change feed must have for the results that were applied since the list was cleared.
    changes: list[Json] = field(default_factory=list)

    def add_change(self, change_type: str, version: int, **fields: object) -> None:
        entry = self.versions.get(version, {})
        change = {"type": change_type, "version": version, "is_delete_marker": entry.get("is_delete_marker", False)}
        change |= {"is_latest": version >= max(self.versions, default=0), "record": self.get_record(version)}
        self.changes.append(copy.deepcopy(change | fields))

    def remove_replaced_version(self) -> int | None:
        return self.versions.popitem()[0] if self.versions and not self.is_versioned else None

    def get_record(self, version: int | None = None) -> Json | None:
        """Returns `version`, or the latest version, unless it is absent or a delete marker."""
        record = self.versions.get(max(self.versions, default=0) if version is None else version)
        return record if record and not record["is_delete_marker"] else None

    def list_locations(self) -> list[Json]:
        parts = (part for upload in self.uploads.values() for part in upload.values())
        return [each for owner in (*self.versions.values(), *parts) for each in owner.get("locations", [])]

    def get_relocated_blob_ids(self) -> set[str]:
        """Returns those of the current record."""
        record = self.get_record()
        return self.relocated_blob_ids.get(record["version"], set()) if record else set()

    def add_relocated_blob_ids(self, blob_ids: set[str], version: int | None = None) -> None:
        """`version` defaults to the newest version or marker."""
        self.relocated_blob_ids.setdefault(version or max(self.versions), set()).update(blob_ids)

    def undoes_relocation(self, owners: list[Json]) -> bool:
        """Whether `owners` name a relocated blob that the current record does not reference."""
        record = self.get_record()
        refused_ids = self.get_relocated_blob_ids() - collect_blob_ids(record) if record else set()
        return any(refused_ids & collect_blob_ids(owner) for owner in owners)

    def list_applicable_errors(self, operation: str, request: Json) -> set[str]:
        """The documents do not rank errors, so a response may have any of these."""
        errors = set()
        if fails_condition(request, self.get_record()):
            errors.add("precondition_failed")
        if operation == "put_object" and self.undoes_relocation([request]):
            errors.add("precondition_failed")
        if "if_revision" in request:
            record = self.get_record(request.get("version"))
            if not record or record["revision"] != request["if_revision"]:
                errors.add("precondition_failed")
        if "if_latest_version" in request and request["if_latest_version"] != max(self.versions, default=0):
            errors.add("precondition_failed")
        if operation == "update_metadata" and not errors and not self.get_record():
            errors.add("no_such_key")
        if "upload_id" in request:
            parts = self.uploads.get(request["upload_id"])
            if parts is None:
                errors.add("no_such_upload")
            elif any(
                parts.get(p["part_number"], {}).get("checksum") != p["checksum"] for p in request.get("parts", [])
            ):
                errors.add("invalid_part")
            elif self.undoes_relocation([parts[part["part_number"]] for part in request.get("parts", [])]):
                errors.add("precondition_failed")
        return errors

    def apply_result(self, result: Result) -> bool:
        """Applies `result`, and returns False if it is impossible in this state."""
        code = result.response.get("error", {}).get("code")
        errors = self.list_applicable_errors(result.operation, result.request)
        if code:
            return code == "request_aborted" or code in errors
        if result.operation == "complete_upload" and result.request["upload_id"] in self.completions:
            version = self.completions[result.request["upload_id"]]
            return result.response["version"] == version == max(self.versions, default=0)
        return not errors and getattr(self, result.operation)(result.request, result.response)

    def assign_version(self, version: int) -> bool:
        is_higher, self.highest_version = version > self.highest_version, version
        return is_higher

    def put_object(self, request: Json, response: Json) -> bool:
        version, inherited_ids = response["version"], self.get_relocated_blob_ids()
        replaced_version = self.remove_replaced_version()
        content = {name: request[name] for name in CONTENT_FIELDS}
        self.versions[version] = {"version": version, "revision": version, "is_delete_marker": False, **content}
        self.add_relocated_blob_ids(inherited_ids)
        self.add_change("put", version, replaced_version=replaced_version)
        return self.assign_version(version)

    def delete_object(self, request: Json, response: Json) -> bool:
        if "version" in request:
            if removed := self.versions.pop(request["version"], None):
                promoted = self.get_record() if request["version"] > max(self.versions, default=0) else None
                fields = {"is_delete_marker": removed["is_delete_marker"], "promoted_record": promoted}
                self.add_change("delete_version", request["version"], is_latest=False, **fields)
                if preceding := max((each for each in self.versions if each < request["version"]), default=0):
                    self.add_relocated_blob_ids(self.relocated_blob_ids.get(request["version"], set()), preceding)
        elif self.is_versioned:
            self.versions[response["version"]] = {"version": response["version"], "is_delete_marker": True}
            self.add_change("delete", response["version"])
        elif replaced_version := self.remove_replaced_version():
            self.add_change("delete", response["version"], replaced_version=replaced_version)
        return self.assign_version(response["version"])

    def relocate_object(self, request: Json, response: Json) -> bool:
        record = self.get_record(request.get("version"))
        assert record
        for version in (record["version"], None):
            self.add_relocated_blob_ids(collect_blob_ids(record) - collect_blob_ids(request), version)
        record |= {"revision": response["revision"], "locations": request["locations"]}
        self.add_change("relocate", record["version"])
        return response["version"] == record["version"] and response["revision"] > request["if_revision"]

    def update_metadata(self, request: Json, response: Json) -> bool:
        record = self.get_record()
        assert record
        is_higher = response["revision"] > record["revision"]
        kept = {name: value for name, value in record["metadata"].items() if name not in request["remove"]}
        record |= {"revision": response["revision"], "metadata": kept | request["set"]}
        self.add_change("update_metadata", record["version"])
        return response["version"] == record["version"] and is_higher

    def create_upload(self, _request: Json, response: Json) -> bool:
        self.uploads[response["upload_id"]] = {}
        is_new, self.highest_upload_id = response["upload_id"] > self.highest_upload_id, response["upload_id"]
        return is_new

    def put_part(self, request: Json, _response: Json) -> bool:
        part = {name: request[name] for name in ("part_number", "size", "checksum", "locations")}
        self.uploads[request["upload_id"]][request["part_number"]] = part
        return True

    def complete_upload(self, request: Json, response: Json) -> bool:
        upload = self.uploads.pop(request["upload_id"])
        parts = [upload[part["part_number"]] for part in request["parts"]]
        self.completions[request["upload_id"]] = response["version"]
        locations = [location for part in parts for location in part["locations"]]
        content: Json = {"size": sum(part["size"] for part in parts), "locations": locations, "metadata": {}}
        return self.put_object(request | content, response)

    def abort_upload(self, request: Json, _response: Json) -> bool:
        del self.uploads[request["upload_id"]]
        return True

    def matches_listings(self, versions: list[Json], uploads: dict[int, list[Json]]) -> bool:
        """Compares the key's `list_versions` entries, and its parts by upload ID."""
        expected = [self.versions[version] for version in sorted(self.versions, reverse=True)]
        return (
            len(versions) == len(expected)
            and all(contains_fields(*pair) for pair in zip(versions, expected, strict=True))
            and all(entry["is_latest"] == (index == 0) for index, entry in enumerate(versions))
            and uploads == {id_: [parts[n] for n in sorted(parts)] for id_, parts in self.uploads.items()}
        )


def collect_blob_ids(owner: Json) -> set[str]:
    return {location["blob_id"] for location in owner["locations"]}


def contains_fields(actual: Json, expected: Json) -> bool:
    return all(actual.get(name) == value for name, value in expected.items())


def has_descending_numbers(order: tuple[Result, ...]) -> bool:
    numbers = [number for each in order if (number := each.response.get("revision") or each.response.get("version"))]
    return numbers != sorted(numbers)


def list_next_states(state: KeyState, results: list[Result]) -> list[KeyState]:
    """Returns the state after each order of the concurrent `results` that explains all of them.

    The order of their versions and revisions comes first: orders with equal listings can differ in `relocated_blob_ids`.
    """
    orders = sorted(itertools.permutations(results), key=has_descending_numbers)
    candidates = ((copy.deepcopy(state), order) for order in orders)
    return [each for each, order in candidates if all(each.apply_result(result) for result in order)]

"""Checks the shape of listings, and turns each into one observation per key in its range."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from check_keys import KeyHistories, KeyHistory, Observation, is_absent, matches_record
from history import Call, Json, Violation


def get_entry_name(request: Json, key: str) -> tuple[str, bool] | None:
    """Returns the name under which `key` is listed and whether it is a common prefix.

    Python orders strings by code point, which equals the bytewise order of UTF-8.
    """
    prefix, delimiter = request.get("prefix", ""), request.get("delimiter", "")
    index = key.find(delimiter, len(prefix)) if delimiter else -1
    name = key if index < 0 else key[: index + len(delimiter)]
    if key.startswith(prefix) and name > request.get("start_after", ""):
        return name, index >= 0
    return None


def list_page_names(page: Call) -> list[str]:
    keys = [entry["key"] for entry in page.response["objects"]]
    return sorted(keys + page.response["common_prefixes"])


def check_shape(pages: list[Call]) -> Iterator[Violation]:
    for page in pages:
        keys = [entry["key"] for entry in page.response["objects"]]
        prefixes = page.response["common_prefixes"]
        if keys != sorted(keys) or prefixes != sorted(prefixes):
            yield Violation("listings", "a page is not sorted", [page])
        if len(keys) + len(prefixes) > page.request.get("max_keys", 1000):
            yield Violation("listings", "a page exceeds max_keys", [page])
        entries = [(key, False) for key in keys] + [(prefix, True) for prefix in prefixes]
        if any(get_entry_name(page.request, entry[0]) != entry for entry in entries):
            yield Violation("listings", "an entry contradicts the request's parameters", [page])
    names = [name for page in pages for name in list_page_names(page)]
    if any(left >= right for left, right in itertools.pairwise(names)):
        yield Violation("listings", "entries repeat or go backward", pages)


def may_exist(history: KeyHistory, start_s: float, end_s: float) -> bool:
    superseded_s = math.inf
    for commit in reversed(history.commits):
        if superseded_s < start_s:
            break
        if commit.state is not None and commit.start_s <= end_s:
            return True
        superseded_s = min(superseded_s, commit.end_s)
    return False


def check_listing(pages: list[Call], bucket: dict[str, KeyHistory]) -> Iterator[Violation]:
    """An entry was read between the page of its predecessor and its own page."""
    yield from check_shape(pages)
    entries = [(name, index) for index, page in enumerate(pages) for name in list_page_names(page)]
    records = {entry["key"]: entry for page in pages for entry in page.response["objects"]}
    prefixes = {prefix for page in pages for prefix in page.response["common_prefixes"]}
    unexplained_names = prefixes | set(records)
    is_complete = not pages[-1].response.get("next_continuation_token")
    for key, history in bucket.items():
        if not (entry := get_entry_name(pages[0].request, key)):
            continue
        name, is_prefix = entry
        index = bisect.bisect_left(entries, (name, 0))
        if index == len(entries) and not is_complete:
            continue
        first = pages[entries[index - 1][1] if index else 0]
        last = pages[entries[index][1] if index < len(entries) else -1]
        if is_prefix and name in prefixes:
            if name in unexplained_names and may_exist(history, first.start_s, last.end_s):
                unexplained_names.remove(name)
        elif key in records:
            unexplained_names.discard(key)
            matcher = partial(matches_record, records[key])
            history.observations.append(Observation(last.start_s, last.end_s, matcher, [last]))
        else:
            absence = Observation(first.start_s, last.end_s, is_absent, [first, last])
            history.observations.append(absence)
    if unexplained_names:
        yield Violation("listings", f"no committed object for {sorted(unexplained_names)}", pages)


def check_listings(calls: list[Call], histories: KeyHistories) -> Iterator[Violation]:
    listings: dict[str, list[Call]] = defaultdict(list)
    for call in calls:
        if call.operation == "list_objects" and call.status == 200:
            listings[call.listing_id].append(call)
    for pages in listings.values():
        yield from check_listing(pages, histories[pages[0].request["bucket"]])

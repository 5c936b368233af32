"""`Client.stream_requests`."""

import pytest

import zonemeta
from conftest import TIMEOUT_S
from zonemeta import Delete, Get, Location, Put, Relocate, UpdateMetadata

LOCATIONS = [Location(volume_id=4, blob_id="a1b2", length=0)]


def test_return_the_results_of_single_calls_in_order(cluster):
    with zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S) as client:
        client.create_bucket("streamed")
        keys = [f"猫{index}" for index in range(1500)]
        puts = (Put("streamed", key, 5, "00ff", LOCATIONS, {"checksum": key}) for key in keys)
        versions = [written.version for written in client.stream_requests(puts)]
        records = list(client.stream_requests(Get("streamed", key) for key in keys))
        assert [(record.key, record.version) for record in records] == list(zip(keys, versions, strict=True))
        assert records[7] == client.get_object("streamed", keys[7])
        assert (records[7].locations, records[7].metadata) == (LOCATIONS, {"checksum": keys[7]})

        moved = [Location(volume_id=5, blob_id="c3")]
        requests = [
            Relocate("streamed", keys[0], records[0].revision, moved),
            UpdateMetadata("streamed", keys[1], set={"tag": "new"}, remove=["checksum"]),
            Delete("streamed", keys[2]),
            Delete("streamed", keys[3], if_revision=records[3].revision + 1),
            Get("streamed", "absent"),
            Put("streamed", "invalid", 5, "xy", LOCATIONS),
            Put("streamed", "invalid", -1, "00", LOCATIONS),
        ]
        results = list(client.stream_requests(requests))
        codes = [getattr(result, "code", None) for result in results]
        assert codes == [None] * 3 + ["precondition_failed", "no_such_key"] + ["invalid_argument"] * 2
        assert "checksum" in results[5].message
        assert client.get_object("streamed", keys[0]).locations == moved
        assert client.get_object("streamed", keys[1]).metadata == {"tag": "new"}
        with pytest.raises(zonemeta.NoSuchKey):
            client.get_object("streamed", keys[2])


def test_apply_each_write_once_through_the_loss_of_a_zone(private_cluster):
    with zonemeta.Client(private_cluster.http_addresses, timeout_s=TIMEOUT_S) as client:
        client.create_bucket("streamed", versioning=True)

        def generate_puts():
            for index in range(3000):
                if index == 1500:
                    address = str(client._failover._selector._current)
                    private_cluster.kill_zone(
                        private_cluster.nodes[private_cluster.http_addresses.index(address)]["zone"]
                    )
                yield Put("streamed", f"{index:04}", 5, "00", LOCATIONS)

        versions = [written.version for written in client.stream_requests(generate_puts())]
        assert [entry.version for page in client.paginate_versions("streamed") for entry in page.versions] == versions

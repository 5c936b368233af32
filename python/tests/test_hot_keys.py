"""`Client.get_hot_keys`."""

import zonemeta
from conftest import TIMEOUT_S


def test_name_the_key_with_the_most_reads(cluster):
    with zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S) as client:
        client.create_bucket("viral")
        client.put_object("viral", "猫.jpg", size=5, checksum="00ff", locations=[])
        client.batch_get_objects([zonemeta.Get("viral", "猫.jpg")] * 1000)
        hot_keys = client.get_hot_keys()
    assert (hot_keys.keys[0].bucket, hot_keys.keys[0].key) == ("viral", "猫.jpg")
    assert hot_keys.keys[0].read_count > hot_keys.keys[0].write_count
    assert "viral" in [bucket.bucket for bucket in hot_keys.buckets]

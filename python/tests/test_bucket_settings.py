"""Lifecycle rules and quotas against a running cluster."""

import pytest

from zonemeta import Client, Error, LifecycleRule, Quota


def test_store_replace_and_remove_rules_and_quota(cluster):
    with Client(cluster.http_addresses, timeout_s=100) as client:
        bucket, rules = "rules-and-quota", [LifecycleRule(prefix="logs/", expire_after_s=3600)]
        client.create_bucket(bucket, lifecycle_rules=rules, quota=Quota(max_objects=5))
        created = client.get_bucket(bucket)
        assert (created.lifecycle_rules, created.quota) == (rules, Quota(max_objects=5))

        with pytest.raises(Error, match=r"lifecycle_rules\[1\].noncurrent_after_s is 0"):
            client.update_bucket(bucket, lifecycle_rules=[*rules, LifecycleRule(noncurrent_after_s=0)], quota=Quota())
        with pytest.raises(Error, match=r"quota.max_bytes"):
            client.update_bucket(bucket, quota=Quota(max_bytes=1 << 60))
        assert client.get_bucket(bucket) == created

        updated = client.update_bucket(bucket, quota=Quota(max_bytes=7))
        assert (updated.lifecycle_rules, updated.quota) == (rules, Quota(max_bytes=7))
        removed = client.update_bucket(bucket, lifecycle_rules=[], quota=Quota())
        assert (removed.lifecycle_rules, removed.quota) == ([], None)

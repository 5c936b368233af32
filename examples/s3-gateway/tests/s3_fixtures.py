"""Runs gateways on loopback, and creates clients that use only static credentials.

PYTEST_DONT_REWRITE, because the tests import this module before pytest loads it as a plugin.
"""

import contextlib
import os
import subprocess
import time
import uuid

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

from conftest import PROGRAM_DIRECTORY, TIMEOUT_S

PROGRAM = PROGRAM_DIRECTORY / "zonemeta-s3-gateway"
ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test-secret-key"
GATEWAY_ENVIRONMENT = {"ZONEMETA_S3_ACCESS_KEY_ID": ACCESS_KEY_ID, "ZONEMETA_S3_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY}
AWS_ENVIRONMENT = {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
}
IMMEDIATE_COLLECTION = ("--min-garbage-age-ms", "0", "--collection-interval-ms", "100")


class Gateway:
    def __init__(self, url, directory):
        self.url = url
        self.directory = directory
        self.s3 = self.create_client()

    def create_client(self, secret=SECRET_ACCESS_KEY, attempt_count=10, **options):
        retries = {"mode": "standard", "total_max_attempts": attempt_count}
        config = Config(s3={"addressing_style": "path"}, proxies={}, retries=retries, **options)
        with pytest.MonkeyPatch.context() as patch:
            for name in [name for name in os.environ if name.startswith("AWS_")]:
                patch.delenv(name)
            for name, value in AWS_ENVIRONMENT.items():
                patch.setenv(name, value)
            session = boto3.Session(ACCESS_KEY_ID, secret, region_name="us-east-1")
            return session.client("s3", endpoint_url=self.url, config=config)

    def create_bucket(self):
        bucket = f"bucket-{uuid.uuid4()}"
        # A retry of a creation that timed out finds the bucket.
        with contextlib.suppress(self.s3.exceptions.BucketAlreadyOwnedByYou):
            self.s3.create_bucket(Bucket=bucket)
        return bucket

    def read_object(self, bucket, key, **options):
        return self.s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()

    def list_blobs(self):
        return list((self.directory / "data" / "blobs").iterdir())

    def count_outcome_lookups(self):
        return (self.directory / "gateway.log").read_text().count("looking up an unknown outcome")


@contextlib.contextmanager
def run_gateway(cluster, directory, *arguments, timeout_ms=50_000):
    directory.mkdir(exist_ok=True)
    command = [PROGRAM, "--data-dir", directory / "data", "--listen", "127.0.0.1:0", *arguments]
    command += ["--endpoint", ",".join(cluster.addresses), "--timeout-ms", str(timeout_ms)]
    with (
        (directory / "gateway.log").open("a") as log,
        subprocess.Popen(command, env=GATEWAY_ENVIRONMENT, stdout=subprocess.PIPE, stderr=log, text=True) as process,
    ):
        try:
            line = process.stdout.readline()
            assert line.startswith("Listening on http://127.0.0.1:"), f"the gateway did not start; see {log.name}"
            yield Gateway(line.split()[-1], directory)
        finally:
            process.kill()


@contextlib.contextmanager
def expect_error(code):
    with pytest.raises(ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code, f"expected {code}, found {raised.value}"


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition did not hold within {TIMEOUT_S} s"
        time.sleep(0.05)


@pytest.fixture(scope="session")
def gateway(cluster, tmp_path_factory):
    with run_gateway(cluster, tmp_path_factory.mktemp("gateway")) as gateway:
        yield gateway


@pytest.fixture(scope="session")
def versioned_gateway(cluster, tmp_path_factory):
    with run_gateway(cluster, tmp_path_factory.mktemp("gateway"), "--versioning") as gateway:
        yield gateway

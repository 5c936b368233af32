"""Requests that boto3 does not build, or that the gateway must not misread."""

import base64
import io
import urllib.request
import uuid
import zlib
from http.client import HTTPConnection
from xml.etree import ElementTree

import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from s3_fixtures import ACCESS_KEY_ID, SECRET_ACCESS_KEY, TIMEOUT_S

pytest_plugins = ["s3_fixtures"]

CONTENT = b"content"
CHUNKED = {
    "content-encoding": "aws-chunked",
    "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
    "x-amz-decoded-content-length": "5",
    "x-amz-trailer": "x-amz-checksum-crc32",
}
CHUNK = b"5\r\nhello\r\n"
TRAILER = b"0\r\nx-amz-checksum-crc32:" + base64.b64encode(zlib.crc32(b"hello").to_bytes(4)) + b"\r\n\r\n"


def send_request(gateway, method, path, headers=None, body=b""):
    request = AWSRequest(method, gateway.url + path, {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})})
    SigV4Auth(Credentials(ACCESS_KEY_ID, SECRET_ACCESS_KEY), "s3", "us-east-1").add_auth(request)
    connection = HTTPConnection(gateway.url.removeprefix("http://"), timeout=TIMEOUT_S)
    connection.request(method, path, body, dict(request.headers))
    response = connection.getresponse()
    return response.status, response.read()


def build_deletion(key):
    return f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode()


@pytest.fixture(scope="module")
def bucket(gateway):
    return gateway.create_bucket()


@pytest.mark.parametrize(
    ("method", "path", "headers", "body", "expected_status"),
    [
        ("PUT", "/key?encryption", {}, b"<xml/>", 501),
        ("PUT", "/key?uploadId=1", {}, b"part", 501),
        ("PUT", "/key?partNumber=1", {}, b"part", 501),
        ("PUT", "/key?x-amz-copy-source=source", {}, b"", 501),
        ("PUT", "/key?x-amz-meta-owner=name", {}, b"new", 501),
        ("PUT", "/key", {"x-amz-rename-source": "other"}, b"", 501),
        ("PUT", "/key", {"x-amz-checksum-sha512": "AA=="}, b"new", 501),
        ("PUT", "/key", {"content-range": "bytes 0-2/7"}, b"new", 501),
        ("PUT", "/key", {"if-unmodified-since": "Mon, 01 Jan 2001 00:00:00 GMT"}, b"new", 501),
        ("PUT", "/key", {"host": "other-bucket.localhost:9000"}, b"new", 501),
        ("DELETE", "/key", {"host": "other-bucket.LOCALHOST."}, b"", 501),
        ("PUT", "/key", {"host": "other-bucket.localhost.localdomain"}, b"new", 501),
        ("PUT", "/key", {"host": "other-bucket.s3.localhost"}, b"new", 501),
        ("POST", "?delete", {"host": "other-bucket.localhost"}, build_deletion("key"), 501),
        ("DELETE", "/key?annotation", {}, b"", 501),
        ("DELETE", "/key?versionid=1", {}, b"", 501),
        ("DELETE", "/key", {"if-none-match": "*"}, b"", 501),
        ("DELETE", "/key", {"if-match": ""}, b"", 501),
        ("DELETE", "?metadataConfiguration", {}, b"", 501),
        ("POST", "?delete", {}, build_deletion("k<![CDATA[&]]>ey"), 501),
        ("POST", "?delete", {"x-amz-checksum-crc32": "AAAAAA=="}, build_deletion("key"), 400),
        ("POST", "?delete", {"x-amz-content-sha256": "0" * 64}, build_deletion("key"), 400),
        ("POST", "?delete", {"x-amz-mfa": "code"}, build_deletion("key"), 501),
        ("POST", "?delete", {}, build_deletion("key").replace(b"<Object>", b"<object/><Object>"), 501),
        ("POST", "?delete", {}, build_deletion("key") + b"<Delete/>", 400),
        ("POST", "?delete", {}, build_deletion("key").replace(b"<Object>", b'<Object VersionId="1">'), 400),
        ("POST", "?delete", {}, build_deletion("key&#xD800;"), 400),
        ("PUT", "/key", CHUNKED | {"x-amz-decoded-content-length": "10"}, CHUNK + TRAILER, 400),
        ("PUT", "/key", CHUNKED, CHUNK + b"0\r\n\r\n", 400),
        ("PUT", "/key", CHUNKED | {"x-amz-trailer": "X-Amz-Checksum-Crc32"}, CHUNK.upper() + TRAILER, 400),
    ],
)
def test_request_that_is_not_understood_changes_nothing(gateway, bucket, method, path, headers, body, expected_status):
    gateway.s3.put_object(Bucket=bucket, Key="key", Body=CONTENT)
    assert send_request(gateway, method, f"/{bucket}{path}", headers, body)[0] == expected_status
    assert gateway.read_object(bucket, "key") == CONTENT


@pytest.mark.parametrize(
    ("element", "expected_status"),
    [
        ("<Filter>logs/</Filter>", 400),
        ("<Filter>&#108;</Filter>", 400),
        ("<Filter><Prefix/>logs/</Filter>", 400),
        ('<Filter Prefix="logs/"/>', 400),
        ("logs/<Filter/>", 400),
        ("", 400),
        ('<Filter xmlns="urn:example">\n <Prefix>logs/</Prefix>\n</Filter>', 200),
    ],
)
def test_rule_with_malformed_filter_is_not_stored(gateway, element, expected_status):
    rule = f"<Rule>{element}<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
    path, body = f"/{gateway.create_bucket()}?lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"
    assert send_request(gateway, "PUT", path, body=body.encode())[0] == expected_status
    assert send_request(gateway, "GET", path)[0] == (200 if expected_status == 200 else 404)


@pytest.mark.parametrize(
    ("days", "expected_status"), [("1,000", 400), ("1e3", 400), ("10 000", 400), ("1.5", 400), ("1000", 200)]
)
@pytest.mark.parametrize(
    ("action", "name"),
    [
        ("Expiration", "Days"),
        ("NoncurrentVersionExpiration", "NoncurrentDays"),
        ("AbortIncompleteMultipartUpload", "DaysAfterInitiation"),
    ],
)
def test_rule_with_malformed_age_is_not_stored(gateway, action, name, days, expected_status):
    rule = f"<Rule><Filter/><{action}><{name}>{days}</{name}></{action}><Status>Enabled</Status></Rule>"
    path, body = f"/{gateway.create_bucket()}?lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"
    assert send_request(gateway, "PUT", path, body=body.encode("utf-8-sig"))[0] == expected_status
    assert send_request(gateway, "GET", path)[0] == (200 if expected_status == 200 else 404)


def test_bucket_with_tags_is_not_created(gateway):
    tags = b"<Tags><Tag><Key>name</Key><Value>value</Value></Tag></Tags>"
    body = b"<CreateBucketConfiguration>" + tags + b"</CreateBucketConfiguration>"
    assert send_request(gateway, "PUT", "/tagged-bucket", body=body)[0] == 501
    assert send_request(gateway, "HEAD", "/tagged-bucket")[0] == 404


@pytest.mark.parametrize("element", ["<Tags ><Tag/></Tags>", "<Bucket><Type>Directory</Type></Bucket>"])
def test_bucket_with_unsupported_element_is_not_created(gateway, element):
    path, body = f"/bucket-{uuid.uuid4()}", f"<CreateBucketConfiguration>{element}</CreateBucketConfiguration>"
    assert send_request(gateway, "PUT", path, body=body.encode())[0] == 501
    assert send_request(gateway, "HEAD", path)[0] == 404
    body = body.replace(element, "<LocationConstraint>eu-west-1</LocationConstraint>")
    assert send_request(gateway, "PUT", path, body=body.encode())[0] == 200


def test_completion_with_unknown_element_keeps_the_upload_open(gateway, bucket):
    upload = {"Bucket": bucket, "Key": "misspelled"}
    upload["UploadId"] = gateway.s3.create_multipart_upload(**upload)["UploadId"]
    etags = [gateway.s3.upload_part(**upload, PartNumber=number, Body=CONTENT)["ETag"] for number in (1, 2)]

    def complete_upload(names):
        parts = "".join(
            f"<{name}><PartNumber>{index + 1}</PartNumber><ETag>{etags[index]}</ETag></{name}>"
            for index, name in enumerate(names)
        )
        body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        return send_request(gateway, "POST", f"/{bucket}/misspelled?uploadId={upload['UploadId']}", body=body)[0]

    assert complete_upload(["Part", "part"]) == 501
    assert complete_upload(["Part", "Part"]) == 200
    assert gateway.read_object(bucket, "misspelled") == CONTENT * 2


@pytest.mark.parametrize("host", ["localhost:9000", "localhost.localdomain", "s3.localhost:9000", "s3.example.test"])
def test_path_style_host_is_served(gateway, bucket, host):
    assert send_request(gateway, "PUT", f"/{bucket}/host", {"host": host}, host.encode())[0] == 200
    assert gateway.read_object(bucket, "host") == host.encode()


def test_deletion_resolves_each_character_reference_once(gateway, bucket):
    keys = ["references/\N{GRINNING FACE}<\N{GRINNING FACE}", "references/&#128512;", "references/\N{GRINNING FACE}"]
    for key in keys:
        gateway.s3.put_object(Bucket=bucket, Key=key)
    for text in ["references/&#128512;&#60;&#x1F600;", "references/&amp;#128512;"]:
        status, body = send_request(gateway, "POST", f"/{bucket}?delete", body=build_deletion(text))
        assert status == 200
        assert ElementTree.fromstring(body).findtext("{*}Deleted/{*}Key") == keys.pop(0)
    assert [entry["Key"] for entry in gateway.s3.list_objects(Bucket=bucket, Prefix="references/")["Contents"]] == keys


@pytest.mark.parametrize(
    ("declaration", "charset", "utf8_key", "declared_key"),
    [
        ('<?xml version="1.0" encoding="ISO-8859-1"?>', "utf-8", "é", "Ã©"),
        ("", '"ISO-8859-1"', "é", "Ã©"),
        ('<?xml version="1.0" encoding="UTF-7"?>', "utf-8", "+AOk-", "é"),
        ('<?xml version="1.1"?>', "utf-8", "a\x85b", "a\nb"),
        ("", "utf-8", "a\rb", "a\nb"),
        ("", "utf-8", "a\r\nb", "a\nb"),
        ("", "utf-8", "\r", "\n"),
    ],
)
def test_ambiguous_key_is_not_deleted(gateway, bucket, declaration, charset, utf8_key, declared_key):
    for key in (utf8_key, declared_key):
        gateway.s3.put_object(Bucket=bucket, Key=key, Body=CONTENT)
    headers = {"content-type": f"application/xml; Charset={charset}"}
    body = declaration.encode() + build_deletion(utf8_key).replace(
        b"<Object>", b"<Object><Key>key</Key></Object><Object>"
    )
    gateway.s3.put_object(Bucket=bucket, Key="key", Body=CONTENT)
    status, _ = send_request(gateway, "POST", f"/{bucket}?delete", headers, body)
    assert [gateway.read_object(bucket, key) for key in (utf8_key, declared_key, "key")] == [CONTENT] * 3
    assert status == 501


@pytest.mark.parametrize(
    ("encoding", "text"), [("UTF-8", "é"), ("utf8", "é"), ("us-ascii", "&#233;"), ("ISO-8859-1", "&#233;")]
)
def test_deletion_accepts_compatible_encoding_and_crlf_between_elements(gateway, bucket, encoding, text):
    gateway.s3.put_object(Bucket=bucket, Key="lines/é\r\n")
    lines = [f"<?xml version='1.0' encoding='{encoding}'?>", "<Delete>", "<Object>"]
    lines += [f"<Key>lines/{text}&#13;\n</Key>", "</Object>", "</Delete>", ""]
    headers = {"content-type": f"text/xml; charset={encoding}"}
    assert send_request(gateway, "POST", f"/{bucket}?delete", headers, "\r\n".join(lines).encode())[0] == 200
    assert "Contents" not in gateway.s3.list_objects(Bucket=bucket, Prefix="lines/")


def test_weak_etag_matches_only_if_none_match(gateway, bucket):
    etag, path = gateway.s3.put_object(Bucket=bucket, Key="key", Body=CONTENT)["ETag"], f"/{bucket}/key"
    for etags in [f"W/{etag}", f'"00", W/{etag}']:
        for method in ["GET", "PUT", "DELETE"]:
            assert send_request(gateway, method, path, {"if-match": etags})[0] == 412
        copy_headers = {"x-amz-copy-source": path, "x-amz-copy-source-if-match": etags}
        assert send_request(gateway, "PUT", f"{path}-copy", copy_headers)[0] == 412
        assert send_request(gateway, "GET", path, {"if-none-match": etags})[0] == 304
    assert send_request(gateway, "GET", path, {"if-match": f'W/"00", {etag}'}) == (200, CONTENT)


def test_chunked_and_managed_uploads_work(gateway, bucket):
    assert send_request(gateway, "PUT", f"/{bucket}/chunked?x-id=PutObject", CHUNKED, CHUNK + TRAILER)[0] == 200
    assert gateway.read_object(bucket, "chunked") == b"hello"
    content = b"\r<![CDATA[" * 1_000_000
    gateway.s3.upload_fileobj(io.BytesIO(content), bucket, "managed")
    gateway.s3.copy({"Bucket": bucket, "Key": "managed"}, bucket, "copy")
    gateway.s3.download_fileobj(bucket, "copy", download := io.BytesIO())
    assert download.getvalue() == content


@pytest.mark.parametrize("signature_version", [None, "s3v4"])
def test_presigned_url_works(gateway, bucket, signature_version):
    s3, target = gateway.create_client(signature_version=signature_version), {"Bucket": bucket, "Key": "presigned"}
    url = s3.generate_presigned_url("put_object", {**target, "ContentType": "a/b", "Metadata": {"name": "value"}})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    headers = {"content-type": "a/b", "x-amz-meta-name": "value"}
    opener.open(urllib.request.Request(url, CONTENT, headers, method="PUT"))
    response = opener.open(s3.generate_presigned_url("get_object", target))
    assert (response.read(), response.headers["x-amz-meta-name"]) == (CONTENT, "value")


@pytest.mark.parametrize("signature", ["header", "s3", "s3v4"])
def test_unsigned_header_changes_nothing(gateway, bucket, signature):
    target, headers = {"Bucket": bucket, "Key": "key"}, {}
    gateway.s3.put_object(**target, Body=CONTENT)
    gateway.s3.put_object(Bucket=bucket, Key="private", Body=b"private")
    if signature == "header":
        request = AWSRequest("PUT", f"{gateway.url}/{bucket}/key", {"x-amz-content-sha256": "UNSIGNED-PAYLOAD"})
        SigV4Auth(Credentials(ACCESS_KEY_ID, SECRET_ACCESS_KEY), "s3", "us-east-1").add_auth(request)
        url, headers = request.url, dict(request.headers)
    else:
        url = gateway.create_client(signature_version=signature).generate_presigned_url("put_object", target)
    connection = HTTPConnection(gateway.url.removeprefix("http://"), timeout=TIMEOUT_S)
    connection.request("PUT", url.removeprefix(gateway.url), b"", headers | {"x-amz-copy-source": f"{bucket}/private"})
    assert connection.getresponse().status == 403
    assert gateway.read_object(bucket, "key") == CONTENT


def test_range_and_etag_list_follow_the_current_etag(gateway, bucket):
    etag, path = gateway.s3.put_object(Bucket=bucket, Key="key", Body=CONTENT)["ETag"], f"/{bucket}/key"
    assert send_request(gateway, "GET", path, {"range": "bytes=3-", "if-range": etag}) == (206, CONTENT[3:])
    assert send_request(gateway, "GET", path, {"range": "bytes=3-", "if-range": '"00"'}) == (200, CONTENT)
    assert send_request(gateway, "GET", path, {"if-match": f'"00", {etag}'}) == (200, CONTENT)


def test_carriage_return_of_a_key_survives_xml(gateway, bucket):
    gateway.s3.put_object(Bucket=bucket, Key="Icon\r", Body=b"\r")
    listing = ElementTree.fromstring(send_request(gateway, "GET", f"/{bucket}?prefix=Icon")[1])
    assert [key.text for key in listing.iterfind("{*}Contents/{*}Key")] == ["Icon\r"]
    assert gateway.read_object(bucket, "Icon\r") == b"\r"
    objects = [{"Key": "Icon\r"}]
    assert gateway.s3.delete_objects(Bucket=bucket, Delete={"Objects": objects})["Deleted"] == objects

//! The contents of a fixture: each kind of row, and the requests that read them.

use serde_json::{Value, json};
use zonemeta_protocol::build_uuid;
use zonemeta_transport::read_clocks;

use super::calls::Call;
use crate::http::{HttpClient, get_array, get_string, merge_fields};
use crate::process::wait_until;

/// The maximum.
pub const CHANGE_RETENTION_S: i64 = 366 * 86_400;

pub struct Contents {
    client: HttpClient,
    /// Includes the deleted ones.
    buckets: Vec<String>,
    writes: Vec<Call>,
}

fn generate_request_id(bucket: &str, key: &str) -> String {
    format!("{}:{bucket}/{key}", build_uuid(read_clocks().wall_ms, rand::random()))
}

/// The locations differ for each `number`, and have every combination of optional fields.
fn build_content(number: u64) -> Value {
    let locations = json!([
        { "volume_id": number, "blob_id": "a1b2" },
        { "volume_id": number, "blob_id": "c3", "offset": 4096 },
        { "volume_id": number, "blob_id": "d4", "length": 7 },
        { "volume_id": number, "blob_id": "e5".repeat(64), "offset": 1_u64 << 40, "length": 52133 },
    ]);
    json!({ "size": number, "checksum": format!("{number:064x}"), "locations": locations })
}

/// Has the compact forms of a packed record: uniform locations and a base64 value.
fn build_random_content() -> Value {
    let generate_hex = || format!("{:032x}", rand::random::<u128>());
    let locations =
        [(); 2].map(|()| json!({ "volume_id": rand::random::<u32>(), "blob_id": generate_hex() }));
    let metadata = json!({ "token": generate_hex() });
    json!({ "size": rand::random::<u32>(), "checksum": generate_hex(), "locations": locations, "metadata": metadata })
}

impl Contents {
    pub fn new(client: HttpClient) -> Contents {
        Contents { client, buckets: Vec::new(), writes: Vec::new() }
    }

    /// Creates buckets whose names start with `prefix`.
    pub fn write_buckets(&mut self, prefix: &str) {
        let [plain, versioned, recreated, deleted] =
            ["plain", "versioned", "recreated", "deleted"].map(|name| format!("{prefix}-{name}"));
        self.create_bucket(&plain, json!({ "stripe_count": 3 }));
        self.create_bucket(
            &versioned,
            json!({ "stripe_count": 1, "versioning": true, "version_floor": 1000 }),
        );
        for bucket in [&plain, &versioned] {
            self.write_objects(bucket);
            self.write_uploads(bucket);
            self.acknowledge_first_garbage(bucket);
        }
        self.call_operation("split_shard", json!({ "bucket": versioned, "key": "m" }));
        for key in ["before-split", "past-split"] {
            self.write_key("put_object", &versioned, key, build_content(1));
        }
        for bucket in [&recreated, &deleted] {
            self.create_bucket(bucket, json!({}));
            self.write_key("put_object", bucket, "key", build_content(1));
            self.write_key("delete_object", bucket, "key", json!({}));
            self.call_operation("delete_bucket", json!({ "bucket": bucket }));
        }
        self.call_operation("create_bucket", json!({ "bucket": recreated, "stripe_count": 2 }));
        self.write_key("put_object", &recreated, "key", build_content(2));
        self.write_directory_bucket(&format!("{prefix}-directories"));
        self.restore_collected_version(&format!("{prefix}-restored"));
        self.write_configured_bucket(&format!("{prefix}-configured"));
    }

    /// Creates a bucket with a change feed, a quota, lifecycle rules and a garbage hold, and turns on its versioning.
    fn write_configured_bucket(&mut self, bucket: &str) {
        let rules = json!([
            { "id": "temporary", "prefix": "tmp/", "expire_after_s": 1 },
            { "noncurrent_after_s": 1, "abort_uploads_after_s": 1, "is_paused": true },
        ]);
        let settings = json!({
            "stripe_count": 2, "change_retention_s": CHANGE_RETENTION_S, "lifecycle_rules": rules,
            "quota": { "max_objects": 1000, "max_bytes": 1_u64 << 50 },
        });
        self.create_bucket(bucket, settings);
        for key in ["tmp/expired", "overwritten", "overwritten"] {
            self.write_key("put_object", bucket, key, build_content(1));
        }
        wait_until(|| {
            let response = self.client.get_object(bucket, "tmp/expired");
            (response.status == 404).then_some(()).ok_or(format!("the record remains: {}", response.body))
        });
        let hold = json!({ "name": bucket, "duration_s": 35 * 86_400, "buckets": [bucket] });
        self.call_operation("create_garbage_hold", hold);
        self.write_key("put_object", bucket, "overwritten", build_content(2));
        self.call_operation("update_bucket", json!({ "bucket": bucket, "versioning": true }));
        self.write_edits(bucket, "edited");
    }

    /// Causes each type of change in a versioned bucket.
    pub fn write_edits(&mut self, bucket: &str, key: &str) {
        let update = json!({ "set": { "title": "猫" }, "remove": ["absent"] });
        assert_eq!(self.record_write("update_metadata", bucket, key, update.clone())["error"], "no_such_key");
        let revision = self.write_key("put_object", bucket, key, build_content(1))["version"].clone();
        let relocation = json!({ "if_revision": revision, "locations": build_content(2)["locations"] });
        let revision = self.write_key("relocate_object", bucket, key, relocation)["revision"].clone();
        self.write_key(
            "update_metadata",
            bucket,
            key,
            merge_fields(update, json!({ "if_revision": revision })),
        );
        assert_eq!(
            self.record_write("put_object", bucket, key, build_content(1))["error"],
            "precondition_failed"
        );
        let marker = self.write_key("delete_object", bucket, key, json!({}))["version"].clone();
        let deletion = json!({ "version": marker, "if_latest_version": marker });
        assert_eq!(self.write_key("delete_object", bucket, key, deletion)["is_marker_deleted"], true);
    }

    /// Creates a bucket that is striped by directory, and has a fence in its catalog entry.
    fn write_directory_bucket(&mut self, bucket: &str) {
        let fence = json!({ "request_id": generate_request_id(bucket, "fenced") });
        self.client.call_operation("get_outcome", fence.clone()).expect_error(404, "no_such_bucket");
        self.create_bucket(bucket, json!({ "stripe_count": 5, "stripe_depth": 1 }));
        assert_eq!(self.record_write("delete_object", bucket, "fenced", fence)["error"], "request_aborted");
        for key in ["a/1", "a/b/2", "c/3", "top-level"] {
            self.write_key("put_object", bucket, key, build_content(1));
        }
    }

    fn restore_collected_version(&mut self, bucket: &str) {
        self.create_bucket(bucket, json!({ "stripe_count": 1, "versioning": true }));
        self.write_key("put_object", bucket, "key", build_content(1));
        let record = self.client.get_object(bucket, "key").expect_success();
        self.write_key("delete_object", bucket, "key", json!({ "version": record["version"] }));
        self.acknowledge_first_garbage(bucket);
        assert_eq!(
            self.record_write("import_object", bucket, "key", record.clone())["error"],
            "precondition_failed"
        );
        let forced = merge_fields(record, json!({ "restore_deleted": true }));
        assert_eq!(self.write_key("import_object", bucket, "key", forced)["is_imported"], true);
    }

    /// Fills table blocks that LZ4 cannot compress, which have another encoding.
    pub fn write_incompressible_bucket(&mut self, bucket: &str) {
        self.create_bucket(bucket, json!({ "stripe_count": 1 }));
        for _ in 0..64 {
            let key = format!("{:016x}.jpg", rand::random::<u64>());
            self.client.put_object(bucket, &key, build_random_content()).expect_success();
        }
    }

    fn write_objects(&mut self, bucket: &str) {
        let metadata = json!({ "metadata": { "content-type": "image/jpeg", "名前": "猫", "empty": "" } });
        self.write_key("put_object", bucket, "u1/猫\0\u{1}\n.jpg", merge_fields(build_content(1), metadata));
        self.write_key("put_object", bucket, "empty", json!({ "size": 0, "checksum": "", "locations": [] }));
        let conditional = merge_fields(build_random_content(), json!({ "if_absent": true }));
        self.write_key("put_object", bucket, "conditional", conditional);
        let versions = [1, 2, 3].map(|number| {
            self.write_key("put_object", bucket, "overwritten", build_content(number))["version"].clone()
        });
        self.write_key("delete_object", bucket, "overwritten", json!({ "version": versions[0] }));
        self.write_key("put_object", bucket, "deleted", build_content(1));
        self.write_key("delete_object", bucket, "deleted", json!({}));
        self.write_key("delete_object", bucket, "absent", json!({}));

        let revision = self.write_key("put_object", bucket, "relocated", build_content(1))["version"].clone();
        let relocation = json!({ "if_revision": revision, "locations": build_content(2)["locations"] });
        self.write_key("relocate_object", bucket, "relocated", relocation);
        let stamp = json!({ "version": 7, "revision": 9, "modified_at": "2020-02-03T04:05:06.789Z" });
        self.write_key("import_object", bucket, "imported", merge_fields(build_content(1), stamp));

        let condition = merge_fields(build_content(4), json!({ "if_absent": true }));
        assert_eq!(
            self.record_write("put_object", bucket, "empty", condition)["error"],
            "precondition_failed"
        );
        let fence = json!({ "request_id": generate_request_id(bucket, "fenced") });
        self.call_operation("get_outcome", fence.clone());
        assert_eq!(self.record_write("delete_object", bucket, "fenced", fence)["error"], "request_aborted");
    }

    fn write_uploads(&mut self, bucket: &str) {
        let [_, completed, aborted] = ["open", "completed", "aborted"].map(|key| {
            let created =
                self.write_key("create_upload", bucket, key, json!({ "metadata": { "name": key } }));
            let upload = json!({ "upload_id": created["upload_id"] });
            for (part_number, number) in [(1, 1), (1, 2), (10_000, 3)] {
                let part = merge_fields(build_content(number), json!({ "part_number": part_number }));
                self.write_key("put_part", bucket, key, merge_fields(part, upload.clone()));
            }
            upload
        });
        let build_completion = |number| {
            let parts = json!([{ "part_number": 1, "checksum": build_content(number)["checksum"] }]);
            merge_fields(completed.clone(), json!({ "checksum": "ab", "parts": parts }))
        };
        let response = self.record_write("complete_upload", bucket, "completed", build_completion(1));
        assert_eq!(response["error"], "invalid_part");
        self.write_key("complete_upload", bucket, "completed", build_completion(2));
        self.write_key("abort_upload", bucket, "aborted", aborted);
    }

    fn acknowledge_first_garbage(&mut self, bucket: &str) {
        let listing =
            Call::execute(&self.client, "list_garbage", json!({ "bucket": bucket, "min_age_ms": 0 }));
        let garbage_id = get_string(&listing.response["entries"][0]["garbage_id"]);
        self.call_operation("acknowledge_garbage", json!({ "bucket": bucket, "garbage_ids": [garbage_id] }));
    }

    fn create_bucket(&mut self, bucket: &str, options: Value) {
        self.call_operation("create_bucket", merge_fields(options, json!({ "bucket": bucket })));
        self.buckets.push(bucket.to_owned());
    }

    #[track_caller]
    fn call_operation(&self, operation: &str, request: Value) {
        self.client.call_operation(operation, request).expect_success();
    }

    #[track_caller]
    fn write_key(&mut self, operation: &str, bucket: &str, key: &str, fields: Value) -> Value {
        let response = self.record_write(operation, bucket, key, fields);
        assert!(response["error"].is_null(), "{operation} of {key:?} in {bucket} returned {response}");
        response
    }

    fn record_write(&mut self, operation: &str, bucket: &str, key: &str, fields: Value) -> Value {
        let target = json!({ "bucket": bucket, "key": key, "request_id": generate_request_id(bucket, key) });
        let call = Call::execute(&self.client, operation, merge_fields(target, fields));
        self.writes.push(call.clone());
        call.response
    }

    /// Returns calls that change nothing: every outcome lookup and read, then every write with its request ID. The
    /// writes come last, because they would restore lost rows.
    pub fn collect_calls(self) -> Vec<Call> {
        let mut calls = Vec::new();
        let mut add_read = |operation, request| {
            calls.push(Call::execute(&self.client, operation, request));
            calls[calls.len() - 1].response.clone()
        };
        for write in &self.writes {
            add_read("get_outcome", json!({ "request_id": write.request["request_id"] }));
        }
        add_read("list_buckets", json!({}));
        for bucket in &self.buckets {
            add_read("list_garbage", json!({ "bucket": bucket, "min_age_ms": 0 }));
            if add_read("list_objects", json!({ "bucket": bucket }))["error"] == "no_such_bucket" {
                continue;
            }
            add_read("get_bucket", json!({ "bucket": bucket }));
            add_read("get_usage", json!({ "bucket": bucket }));
            let listing = add_read("list_versions", json!({ "bucket": bucket, "include_content": true }));
            for entry in get_array(&listing["versions"]) {
                let target = json!({ "bucket": bucket, "key": entry["key"] });
                add_read("get_object", merge_fields(target.clone(), json!({ "version": entry["version"] })));
                if entry["is_latest"] == true {
                    add_read("get_object", target.clone());
                    add_read("locate_key", target);
                }
            }
            for upload in get_array(&add_read("list_uploads", json!({ "bucket": bucket }))["uploads"]) {
                add_read(
                    "list_parts",
                    json!({ "bucket": bucket, "key": upload["key"], "upload_id": upload["upload_id"] }),
                );
            }
        }
        calls.push(self.list_holds());
        [calls, self.writes].concat()
    }

    /// Omits the fields that depend on the time of the call.
    fn list_holds(&self) -> Call {
        let call = Call::execute(&self.client, "list_garbage_holds", json!({}));
        let select_fields = |hold: &Value| {
            Value::from_iter(
                ["hold_id", "name", "buckets", "duration_s"].map(|name| (name, hold[name].clone())),
            )
        };
        let holds = Value::from_iter(get_array(&call.response["holds"]).iter().map(select_fields));
        Call { response: json!({ "holds": holds }), ..call }
    }
}

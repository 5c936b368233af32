//! Well-formed client requests whose fields are extreme or inconsistent. None may stop a node.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zonemeta_protocol::limits::{MAX_INTEGER, MAX_KEY_BYTES, MAX_REQUEST_BYTES, MAX_STRIPE_COUNT};
use zonemeta_protocol::*;

use crate::harness::*;

const SEED_COUNT: u64 = 4;
const ROUND_COUNT: usize = 300;
const REQUESTS_PER_ROUND: usize = 16;

struct Generator {
    random: SmallRng,
    /// The first slot of `SHARD`.
    slot: u16,
    wall_ms: u64,
}

impl Generator {
    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.random).unwrap().clone()
    }

    fn draw_integer(&mut self) -> u64 {
        self.choose_value(&[0, 0, 0, 1, 1, 2, MAX_INTEGER - 1, MAX_INTEGER, u64::MAX - 1, u64::MAX])
    }

    fn draw_bucket_id(&mut self) -> BucketId {
        BucketId(self.choose_value(&[0, 1, 2, 3, u32::MAX]))
    }

    fn draw_stripe_count(&mut self) -> u16 {
        self.choose_value(&[0, 1, 16, MAX_STRIPE_COUNT, u16::MAX])
    }

    fn draw_text(&mut self) -> String {
        let text = self.choose_value(&["", "/", "abc", "abc", "a/b", "\u{e9}/\u{e9}", "\0", "\u{10ffff}"]);
        text.repeat(self.choose_value(&[1, 1, 1, 1, 1, MAX_KEY_BYTES / 4, MAX_KEY_BYTES, 1 << 14]))
    }

    fn draw_position(&mut self, bucket_id: BucketId) -> Position {
        let mut encoded_key = encode_key(&self.draw_text());
        encoded_key.extend(self.choose_value(&[&[][..], &[], &[], &[], &[0], &[0x81], &[0xFF], &[0xFF; 2]]));
        let slot = self.choose_value(&[self.slot, self.slot, self.slot, self.slot, 0, u16::MAX]);
        let mut position = Position::new(slot, bucket_id, &encoded_key);
        if self.random.random_ratio(1, 20) {
            position.0.truncate(self.random.random_range(0..7));
        }
        position
    }

    /// The values repeat, so that different requests share an ID.
    fn draw_uuid(&mut self) -> Uuid {
        let wall_ms = self.choose_value(&[self.wall_ms, self.wall_ms, self.wall_ms, 0, (1 << 48) - 1]);
        let uuid = build_uuid(wall_ms, [self.random.random_range(0..32); 10]);
        self.choose_value(&[uuid, uuid, uuid, uuid, Uuid::nil(), Uuid::max()])
    }

    fn draw_content(&mut self) -> ObjectContent {
        let location = Location {
            volume_id: self.draw_integer(),
            blob_id: self.draw_text().as_bytes().into(),
            offset: self.random.random_bool(0.5).then(|| self.draw_integer()),
            length: self.random.random_bool(0.5).then(|| self.draw_integer()),
        };
        let metadata = self.random.random_bool(0.3).then(|| (self.draw_text(), self.draw_text()));
        ObjectContent {
            size: self.draw_integer(),
            checksum: vec![1; self.choose_value(&[0, 4, 64, 65])][..].into(),
            locations: vec![location; self.random.random_range(0..3)],
            metadata: metadata.into_iter().collect(),
        }
    }

    fn draw_mutation(&mut self) -> Mutation {
        let (content, upload_id, version) = (self.draw_content(), self.draw_integer(), self.draw_integer());
        let ObjectContent { size, checksum, locations, metadata } = content.clone();
        let (part_number, revision) = (self.choose_value(&[0, 1, 1, 10_000, u32::MAX]), self.draw_integer());
        match self.random.random_range(0..12) {
            0 => Mutation::Delete,
            1 => Mutation::DeleteVersion { version },
            2 => Mutation::Relocate(Relocation { version: Some(version), if_revision: revision, locations }),
            3 => {
                let record = Record { version, revision, modified_at: Timestamp(size), content };
                Mutation::Import(
                    ImportedVersion {
                        record,
                        is_delete_marker: self.random.random(),
                        restore_deleted: true,
                        ..Default::default()
                    }
                    .into(),
                )
            }
            4 => Mutation::CreateUpload { metadata },
            5 => Mutation::PutPart {
                upload_id,
                part: Box::new(Part { part_number, size, checksum, locations }),
            },
            6 => {
                let parts = vec![PartReference { part_number, checksum: checksum.clone() }];
                Mutation::CompleteUpload(Box::new(UploadCompletion { upload_id, parts, checksum }))
            }
            7 => Mutation::AbortUpload { upload_id },
            _ => Mutation::Put(content),
        }
    }

    fn draw_query(&mut self) -> KeyQuery {
        let (integer, locations) = (self.draw_integer(), self.draw_content().locations);
        let (start_after_part_number, max_parts) = (integer as u32, self.choose_value(&[0, 1, u32::MAX]));
        self.choose_value(&[
            KeyQuery::Version(integer),
            KeyQuery::Parts { upload_id: integer, start_after_part_number, max_parts },
            KeyQuery::FilterGarbage { locations, min_age_ms: Some(integer) },
        ])
    }

    fn draw_object_request(&mut self) -> ShardRequest {
        let bucket_id = self.draw_bucket_id();
        let (position, uuid, integer) =
            (self.draw_position(bucket_id), self.draw_uuid(), self.draw_integer());
        match self.random.random_range(0..200) {
            0 => ShardRequest::SetBucketState {
                position,
                layout: BucketLayout::new(bucket_id, self.draw_stripe_count()),
                attempt: integer,
                state: self.choose_value(&[BucketState::Fenced, BucketState::Open, BucketState::Deleted]),
            },
            1 => ShardRequest::StartVerification,
            2..10 => ShardRequest::Get { position },
            10..17 => ShardRequest::Query { position, query: self.draw_query() },
            17..20 => ShardRequest::AcknowledgeGarbage { position, uuid },
            20..40 => ShardRequest::GetOutcome { position, uuid },
            40..100 => ShardRequest::Scan(ScanRequest {
                range: PositionRange { start: position, end: self.draw_position(bucket_id) },
                prefix_length: self.choose_value(&[0, 1, 2, u16::MAX]),
                delimiter: self.draw_text(),
                max_entries: self.choose_value(&[0, 1, u32::MAX]),
                max_content_bytes: integer as u32,
                kind: self.choose_value(&[
                    ScanKind::Objects,
                    ScanKind::Versions { include_content: true },
                    ScanKind::Uploads,
                    ScanKind::Garbage { min_age_ms: Some(integer) },
                    ScanKind::RemainingRows,
                ]),
            }),
            _ => ShardRequest::Write(WriteRequest {
                position,
                uuid,
                condition: self.choose_value(&[
                    Condition::None,
                    Condition::IfAbsent,
                    Condition::IfVersion(integer),
                ]),
                mutation: self.draw_mutation(),
                version_base: self.draw_integer(),
                is_versioned: self.random.random(),
                signature: Default::default(),
                is_recreated: true,
                bucket_created_at_s: 0,
            }),
        }
    }

    fn draw_control_request(&mut self) -> ShardRequest {
        let (name, bucket_id, attempt) = (self.draw_text(), self.draw_bucket_id(), self.draw_integer());
        ShardRequest::Control(match self.random.random_range(0..9) {
            0 => ControlRequest::GetBucket { name },
            1 => ControlRequest::CreateBucket {
                name,
                stripe_count: self.draw_stripe_count(),
                creation_token: attempt,
                options: BucketOptions {
                    stripe_depth: self.choose_value(&[0, 1, u8::MAX]),
                    versioning: self.random.random(),
                    version_floor: self.draw_integer(),
                    ..Default::default()
                },
            },
            2 => ControlRequest::ListBuckets { start_after: name },
            3 => ControlRequest::ListChanges { after_version: attempt },
            4 => ControlRequest::BeginDeletion { name, bucket_id, last_attempt: attempt },
            5 => ControlRequest::DecideDeletion {
                name,
                bucket_id,
                attempt,
                is_empty: self.random.random(),
                max_version_counter: self.draw_integer(),
            },
            6 => ControlRequest::FinishDeletion { name, bucket_id, attempt },
            7 => ControlRequest::PurgeBucket {
                name,
                bucket_id,
                horizon_ms: attempt,
                used_end_ms: attempt,
                used_times: zonemeta_protocol::UsedTimes::UNKNOWN.into(),
            },
            _ => zonemeta_protocol::PlacementRequest::GetStatus { change: None }.into(),
        })
    }

    fn draw_request(&mut self) -> (ShardId, ShardRequest) {
        let (shard_id, request) = if self.random.random_bool(0.3) {
            (ShardId::CONTROLLER, self.draw_control_request())
        } else {
            (SHARD, self.draw_object_request())
        };
        let other_shard_id = self.choose_value(&[ShardId::CONTROLLER, SHARD, ShardId(u64::MAX)]);
        (if self.random.random_ratio(1, 20) { other_shard_id } else { shard_id }, request)
    }
}

#[test]
fn answer_requests_with_extreme_fields() {
    for seed in 0..SEED_COUNT {
        let (mut cluster, [leader, ..]) = Cluster::start();
        let terms = cluster.list_served_terms();
        let write = cluster.build_put(SHARD, "key", 1);
        let mut generator = Generator {
            random: SmallRng::seed_from_u64(seed),
            slot: write.position.split().unwrap().0,
            wall_ms: zonemeta_protocol::get_uuid_time_ms(write.uuid),
        };
        let mut reply_count = 0;
        for _ in 0..ROUND_COUNT {
            let request_ids = [(); REQUESTS_PER_ROUND].map(|()| {
                let (shard_id, mut request) = generator.draw_request();
                if let ShardRequest::Write(write) = &mut request {
                    cluster.sign_write(write);
                }
                cluster.submit_request(cluster.find_leader(shard_id).unwrap_or(leader), shard_id, request)
            });
            for request_id in request_ids {
                let result = cluster.wait_for_response(request_id);
                assert!(codec::encode(&result).len() < MAX_REQUEST_BYTES);
                reply_count += usize::from(result.is_ok());
            }
        }
        assert!(reply_count > ROUND_COUNT, "seed {seed}: only {reply_count} requests passed validation");
        assert_eq!(cluster.list_served_terms(), terms, "seed {seed}");
        cluster.assert_recovery();
        cluster.assert_disk_counts(None);
    }
}

#[test]
fn bound_the_copies_of_the_map_that_one_round_builds() {
    let (mut cluster, [leader, ..]) = Cluster::start();
    let body =
        zonemeta_protocol::RequestBody::GetMap { start: Position::default(), max_shard_count: u32::MAX };
    let request_ids: Vec<_> = (0..50_000).map(|_| cluster.submit_body(leader, body.clone())).collect();
    let replies = request_ids.into_iter().filter_map(|request_id| cluster.wait_for_response(request_id).ok());
    let size_bytes: usize = replies.map(|reply| reply.estimate_read_bytes()).sum();
    assert!((1 << 20..8 << 20).contains(&size_bytes), "size_bytes={size_bytes}");
    assert!(cluster.call_worker(leader, body).is_ok());
}

//! Compares `ListingMerge` with a model of S3's listing.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use zonemeta_client::ListingMerge;
use zonemeta_protocol::*;

/// The rows of all stripes. `None` is a tombstone, which costs a scan one step.
struct Store {
    layout: BucketLayout,
    rows: BTreeMap<Position, Option<String>>,
    max_step_count: usize,
    scan_count: usize,
    fetched_entry_count: usize,
    /// From the previous page.
    repetition_count: u16,
}

impl Store {
    fn new(stripe_count: u16, keys: &BTreeMap<String, bool>, max_step_count: usize) -> Store {
        Store::with_layout(BucketLayout::new(BucketId(1), stripe_count), keys, max_step_count)
    }

    fn with_layout(layout: BucketLayout, keys: &BTreeMap<String, bool>, max_step_count: usize) -> Store {
        let rows = keys.iter().map(|(key, is_live)| (layout.locate_key(key), is_live.then(|| key.clone())));
        Store {
            layout,
            rows: rows.collect(),
            max_step_count,
            scan_count: 0,
            fetched_entry_count: 0,
            repetition_count: 1,
        }
    }

    fn scan_stripe(&mut self, scan: &ScanRequest) -> ScanResponse {
        assert!(scan.range.start < scan.range.end && (1..=1000).contains(&scan.max_entries), "{scan:?}");
        let (slot, bucket_id, _) = scan.range.start.split().unwrap();
        let (mut entries, mut reached) = (Vec::new(), scan.range.start.clone());
        for step_count in 0.. {
            let Some((position, key)) = self.rows.range(&reached..&scan.range.end).next() else {
                reached = scan.range.end.clone();
                break;
            };
            if step_count == self.max_step_count || entries.len() == scan.max_entries as usize {
                break;
            }
            reached = Position([&position.0[..], &[0]].concat().into());
            let Some(key) = key else { continue };
            match find_common_prefix(key, scan.prefix_length.into(), &scan.delimiter) {
                Some(prefix) => {
                    reached = Position::new(slot, bucket_id, &[encode_key(prefix), vec![0xFF]].concat());
                    entries.push(ListEntry::CommonPrefix(prefix.into()));
                }
                None => entries.push(ListEntry::Object(ObjectSummary {
                    key: key.clone(),
                    version: 1,
                    size: 0,
                    checksum: HexBytes::default(),
                    modified_at: Timestamp(0),
                })),
            }
        }
        self.scan_count += 1;
        self.fetched_entry_count += entries.len();
        ScanResponse { entries, reached, is_size_limited: false }
    }

    fn fetch_page(&mut self, request: &ListObjects) -> Result<Page, Error> {
        let mut merge = ListingMerge::new(self.layout, request)?;
        merge.expect_repetition(self.repetition_count);
        loop {
            while let Some((stripe_index, scan)) = merge.poll_scan() {
                merge.handle_scan(stripe_index, self.scan_stripe(&scan));
            }
            if let Some(page) = merge.take_page() {
                self.repetition_count = merge.repetition_count.unwrap_or(1);
                return Ok(page);
            }
        }
    }

    /// Returns the sorted entries of each page, as `(key, is_common_prefix)`.
    fn fetch_all_pages(&mut self, mut request: ListObjects) -> Vec<Vec<(String, bool)>> {
        let mut pages = Vec::new();
        loop {
            let page = self.fetch_page(&request).unwrap();
            assert!(page.objects.is_sorted_by_key(|object| &object.key) && page.common_prefixes.is_sorted());
            let mut entries: Vec<_> = page.objects.into_iter().map(|object| (object.key, false)).collect();
            entries.extend(page.common_prefixes.into_iter().map(|prefix| (prefix, true)));
            entries.sort();
            pages.push(entries);
            assert!(pages.len() <= self.rows.len() + 2, "the token does not advance");
            request.continuation_token = page.next_continuation_token;
            if request.continuation_token.is_none() {
                return pages;
            }
        }
    }
}

fn find_common_prefix<'a>(key: &'a str, prefix_length: usize, delimiter: &str) -> Option<&'a str> {
    let offset = key[prefix_length..].find(delimiter).filter(|_| !delimiter.is_empty())?;
    Some(&key[..prefix_length + offset + delimiter.len()])
}

fn list_model(keys: &BTreeMap<String, bool>, request: &ListObjects) -> Vec<(String, bool)> {
    let live_keys = keys.iter().filter(|(key, is_live)| **is_live && key.starts_with(&request.prefix));
    let entries =
        live_keys.map(|(key, _)| match find_common_prefix(key, request.prefix.len(), &request.delimiter) {
            Some(prefix) => (prefix.to_owned(), true),
            None => (key.clone(), false),
        });
    entries.filter(|(key, _)| *key > request.start_after).collect::<BTreeSet<_>>().into_iter().collect()
}

/// A small alphabet makes prefixes and delimiters match often. It includes the extreme code points.
fn generate_text(min_length: usize, max_length: usize) -> impl Strategy<Value = String> {
    let character = prop_oneof![
        8 => prop::sample::select(vec!['a', 'b', '/']),
        3 => prop::sample::select(vec!['\0', '\u{1}', '0', 'é', '\u{10FFFF}']),
        1 => any::<char>(),
    ];
    prop::collection::vec(character, min_length..=max_length).prop_map(String::from_iter)
}

prop_compose! {
    fn generate_request()(
        prefix in generate_text(0, 1),
        delimiter in generate_text(0, 2),
        start_after in prop_oneof![generate_text(0, 0), generate_text(0, 4)],
        max_keys in prop_oneof![1..6u32, 1..100u32],
    ) -> ListObjects {
        ListObjects { prefix, delimiter, start_after, max_keys: Some(max_keys), ..Default::default() }
    }
}

fn build_numbered_keys(key_count: usize, format_key: fn(usize) -> String) -> BTreeMap<String, bool> {
    (0..key_count).map(|index| (format_key(index), true)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn return_full_pages_and_no_trailing_token(
        keys in prop::collection::btree_map(generate_text(1, 6), any::<bool>(), 0..150),
        request in generate_request(),
        stripe_count in 1..20u16,
    ) {
        let expected = list_model(&keys, &request);
        let mut expected_pages: Vec<_> = expected.chunks(request.max_keys.unwrap() as usize).collect();
        expected_pages.resize(expected_pages.len().max(1), &[]);
        prop_assert_eq!(Store::new(stripe_count, &keys, usize::MAX).fetch_all_pages(request), expected_pages);
    }

    #[test]
    fn return_every_entry_once_when_scans_stop_early(
        keys in prop::collection::btree_map(generate_text(1, 6), prop::bool::weighted(0.3), 0..150),
        request in generate_request(),
        stripe_count in 1..5u16,
        max_step_count in 1..4usize,
    ) {
        let pages = Store::new(stripe_count, &keys, max_step_count).fetch_all_pages(request.clone());
        prop_assert!(pages.iter().all(|page| page.len() <= request.max_keys.unwrap() as usize));
        prop_assert_eq!(pages.concat(), list_model(&keys, &request));
    }

    #[test]
    fn scan_one_stripe_for_a_prefix_that_reaches_the_stripe_depth(
        keys in prop::collection::btree_map(generate_text(1, 6), any::<bool>(), 0..300),
        request in generate_request(),
        prefix in "[a/]{0,3}",
        stripe_depth in 1..3u8,
    ) {
        let layout = BucketLayout { stripe_depth, ..BucketLayout::new(BucketId(1), 16) };
        let is_directory = prefix.matches('/').count() >= stripe_depth.into();
        let (mut store, request) = (Store::with_layout(layout, &keys, usize::MAX), ListObjects { prefix, ..request });
        let pages = store.fetch_all_pages(request.clone());
        prop_assert_eq!(pages.concat(), list_model(&keys, &request));
        prop_assert!(!is_directory || store.scan_count <= pages.len());
    }

    #[test]
    fn reject_arbitrary_token(
        token in prop_oneof![".*", "[A-Za-z0-9_-]{0,2000}", "A[Q-Za-f][A-Za-z0-9_-]{0,20}"],
    ) {
        let request = ListObjects { continuation_token: Some(token), ..Default::default() };
        let error = Store::new(1, &BTreeMap::new(), 1).fetch_page(&request).unwrap_err();
        prop_assert!(error.code == ErrorCode::InvalidArgument && error.message.len() < 1000);
    }

    #[test]
    fn reject_altered_or_truncated_token(
        key in generate_text(1, 200),
        index: prop::sample::Index,
        replacement in "[ -~]?",
        is_truncated: bool,
    ) {
        let mut store = Store::new(2, &[(format!("{key}a"), true), (key, true)].into(), usize::MAX);
        let mut request = ListObjects { max_keys: Some(1), ..Default::default() };
        let token = store.fetch_page(&request).unwrap().next_continuation_token.unwrap();
        let index = index.index(token.len());
        let suffix = if is_truncated { "" } else { &token[index + 1..] };
        let altered_token = format!("{}{replacement}{suffix}", &token[..index]);
        prop_assume!(altered_token != token);
        request.continuation_token = Some(altered_token);
        prop_assert_eq!(store.fetch_page(&request).unwrap_err().code, ErrorCode::InvalidArgument);
    }
}

#[test]
fn paginate_keys_of_maximum_length() {
    let keys = build_numbered_keys(3, |index| format!("{index:01024}"));
    let request = ListObjects { max_keys: Some(1), ..Default::default() };
    assert_eq!(
        Store::new(2, &keys, usize::MAX).fetch_all_pages(request.clone()).concat(),
        list_model(&keys, &request)
    );
}

#[test]
fn return_empty_page_without_token_for_zero_max_keys() {
    let mut store = Store::new(4, &build_numbered_keys(10, |index| index.to_string()), usize::MAX);
    assert_eq!(
        store.fetch_page(&ListObjects { max_keys: Some(0), ..Default::default() }),
        Ok(Page::default())
    );
}

#[test]
fn bound_scans_over_tombstones() {
    let keys = (0..1000).map(|index| (format!("{index:04}"), false)).collect();
    let mut store = Store::new(2, &keys, 10);
    let page = store.fetch_page(&ListObjects::default()).unwrap();
    assert!(page.objects.is_empty() && page.next_continuation_token.is_some());
    assert_eq!(store.scan_count, 2 * 8);
}

#[test]
fn fetch_little_more_than_page_in_about_one_round() {
    let mut store = Store::new(16, &build_numbered_keys(50_000, |index| format!("{index:08}")), usize::MAX);
    let page_count = store.fetch_all_pages(ListObjects::default()).len();
    assert_eq!(page_count, 50);
    assert!(store.scan_count < 50 * 17 && store.fetched_entry_count < 50 * 1500);
}

#[test]
fn fill_page_with_common_prefixes_that_every_stripe_holds() {
    let keys = build_numbered_keys(1100 * 30, |index| format!("{:04}/{}", index / 30, index % 30));
    let request = ListObjects { delimiter: "/".into(), ..Default::default() };
    let pages = Store::new(8, &keys, 256).fetch_all_pages(request);
    assert_eq!(pages.iter().map(Vec::len).collect::<Vec<_>>(), [1000, 100]);
}

#[test]
fn fetch_prefixes_in_one_round_after_a_similar_directory() {
    let keys = (0..10_000).map(|index| (format!("{}/{}/{index}", index % 2, index / 50), true)).collect();
    let mut store = Store::new(16, &keys, usize::MAX);
    let scan_counts = ["0/", "1/"].map(|prefix| {
        let request = ListObjects {
            prefix: prefix.into(),
            delimiter: "/".into(),
            max_keys: Some(50),
            ..Default::default()
        };
        assert_eq!(store.fetch_page(&request).unwrap().common_prefixes.len(), 50);
        std::mem::take(&mut store.scan_count)
    });
    assert!(scan_counts[0] >= 32 && scan_counts[1] == 16, "{scan_counts:?}");
}

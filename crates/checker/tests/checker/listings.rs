//! Listings.

use zonemeta_checker::ViolationKind::*;
use zonemeta_protocol::ErrorCode::*;
use zonemeta_protocol::{ListObjects, Operation, Output, Page};

use crate::history::*;

/// Each has version 1 and the content of write 1.
const KEYS: [&str; 5] = ["a", "b", "c/1", "c/2", "d"];

fn build_history_with_keys() -> History {
    KEYS.iter().fold(History::new(), |history, key| history.add_next(put_object(key, 1), return_version(1)))
}

fn list_with(update: impl FnOnce(&mut ListObjects)) -> Operation {
    let mut list = ListObjects { bucket: BUCKET.into(), ..ListObjects::default() };
    update(&mut list);
    Operation::ListObjects(list)
}

fn list_all() -> Operation {
    list_with(|_| {})
}

fn list_with_delimiter() -> Operation {
    list_with(|list| list.delimiter = "/".into())
}

fn continue_listing(token: &str) -> Operation {
    list_with(|list| list.continuation_token = Some(token.into()))
}

/// An entry that ends with a slash is a common prefix.
fn return_page(entries: &[&str], token: Option<&str>) -> CallResult {
    let (prefixes, keys): (Vec<&str>, Vec<&str>) = entries.iter().partition(|entry| entry.ends_with('/'));
    Ok(Output::Page(Page {
        objects: keys.iter().map(|key| build_object_summary(key, 1, 1)).collect(),
        common_prefixes: prefixes.into_iter().map(String::from).collect(),
        next_continuation_token: token.map(String::from),
    }))
}

#[test]
fn accept_correct_listings() {
    build_history_with_keys()
        .add_next(list_all(), return_page(&KEYS, None))
        .add_next(list_with_delimiter(), return_page(&["a", "b", "c/", "d"], None))
        .add_next(list_with(|list| list.prefix = "c".into()), return_page(&["c/1", "c/2"], None))
        .add_next(list_with(|list| list.max_keys = Some(0)), return_page(&[], None))
        .add_next(
            list_with(|list| (list.delimiter, list.start_after) = ("/".into(), "c/1".into())),
            return_page(&["d"], None),
        )
        .assert_valid();
}

#[test]
fn accept_listing_that_is_not_a_snapshot() {
    History::new()
        .add_at(10..90, list_all(), return_page(&["b"], None))
        .add_at(20..30, put_object("a", 1), return_version(1))
        .add_at(40..50, put_object("b", 1), return_version(1))
        .assert_valid();
}

#[test]
fn reject_listing_with_missing_key() {
    for missing_key in KEYS {
        let keys: Vec<_> = KEYS.into_iter().filter(|&key| key != missing_key).collect();
        build_history_with_keys()
            .add_next(list_all(), return_page(&keys, None))
            .assert_violation(ListingMissingKey, missing_key);
    }
}

#[test]
fn reject_listing_with_uncommitted_key() {
    let history = History::new();
    history.add_next(list_all(), return_page(&["a"], None)).assert_violation(ListingUncommittedKey, "a");
    history
        .add_next(put_object("a", 1), return_error(RetryLater))
        .add_next(list_all(), return_page(&["a"], None))
        .assert_violation(ListingUncommittedKey, "a");
}

#[test]
fn reject_listing_with_deleted_key() {
    build_history_with_keys()
        .add_next(delete_object("b", 2), return_version(2))
        .add_next(list_all(), return_page(&KEYS, None))
        .assert_violation(ListingStaleVersion, "b");
}

#[test]
fn reject_listing_with_stale_version() {
    build_history_with_keys()
        .add_next(put_object("b", 2), return_version(2))
        .add_next(list_all(), return_page(&KEYS, None))
        .assert_violation(ListingStaleVersion, "b");
}

#[test]
fn reject_listing_with_wrong_order_or_duplicate() {
    let history = build_history_with_keys();
    history.add_next(list_all(), return_page(&["b", "a"], Some("t"))).assert_violation(ListingOrder, "a");
    history.add_next(list_all(), return_page(&["a", "a"], Some("t"))).assert_violation(ListingOrder, "a");
}

#[test]
fn reject_listing_with_missing_common_prefix() {
    build_history_with_keys()
        .add_next(delete_object("c/1", 2), return_version(2))
        .add_next(list_with_delimiter(), return_page(&["a", "b", "d"], None))
        .assert_violation(ListingMissingCommonPrefix, "c/2");
}

#[test]
fn reject_listing_with_empty_common_prefix() {
    build_history_with_keys()
        .add_next(delete_object("c/1", 2), return_version(2))
        .add_next(delete_object("c/2", 2), return_version(2))
        .add_next(list_with_delimiter(), return_page(&["a", "b", "c/", "d"], None))
        .assert_violation(ListingEmptyCommonPrefix, "c/");
}

#[test]
fn reject_listing_that_ignores_a_parameter() {
    for (operation, key) in [
        (list_with(|list| list.prefix = "a".into()), "b"),
        (list_with(|list| list.start_after = "a".into()), "a"),
        (list_with(|list| list.max_keys = Some(4)), ""),
        (list_with_delimiter(), "c/1"),
    ] {
        build_history_with_keys()
            .add_next(operation, return_page(&KEYS, None))
            .assert_violation(ListingParameters, key);
    }
}

#[test]
fn reject_gap_or_repetition_between_pages() {
    let history = build_history_with_keys()
        .add_next(list_all(), return_page(&["a"], Some("first")))
        .add_next(continue_listing("first"), return_page(&[], Some("second")));
    let add_last_page = |keys| history.add_next(continue_listing("second"), return_page(keys, None));
    add_last_page(&KEYS[1..]).assert_valid();
    add_last_page(&KEYS[2..]).assert_violation(ListingMissingKey, "b");
    add_last_page(&KEYS).assert_violation(ListingOrder, "a");
}

#[test]
fn accept_omission_of_a_key_created_between_pages() {
    build_history_with_keys()
        .add_next(list_all(), return_page(&["a"], Some("t")))
        .add_next(put_object("aa", 1), return_version(1))
        .add_next(continue_listing("t"), return_page(&KEYS[1..], None))
        .assert_valid();
}

#[test]
fn reject_read_of_a_version_that_a_listing_showed_as_deleted() {
    History::new()
        .add_next(put_object("a", 1), return_version(1))
        .add_next(delete_object("a", 2), return_error(OutcomeUnknown))
        .add_next(list_all(), return_page(&[], None))
        .add_next(get_object("a"), return_record(1, 1))
        .assert_violation(StaleRead, "a");
}

use std::collections::BTreeSet;

use zonemeta_bench::dataset::{GroupDataset, build_datasets, generate_content, get_list_prefix};
use zonemeta_bench::schedule::{Schedule, ScheduledOperation};
use zonemeta_bench::workload::{OperationKind, scale_quantity};

use crate::{edit_workload, parse_workload};

const NODE_COUNT: usize = 3;

fn build_schedule(
    replacements: &[(&str, &str)],
    suffix: &str,
) -> (Vec<GroupDataset>, Vec<ScheduledOperation>) {
    let workload = parse_workload(&edit_workload(replacements, suffix), NODE_COUNT).unwrap();
    let datasets = build_datasets(&workload, NODE_COUNT).unwrap();
    let mut schedule = Schedule::new(&workload, &datasets, NODE_COUNT);
    let operations = std::iter::from_fn(|| schedule.find_operation(|_| true)).collect();
    (datasets, operations)
}

/// Allows five standard deviations of a Poisson count.
#[track_caller]
fn assert_count_near(count: usize, expected: f64) {
    assert!(
        (count as f64 - expected).abs() <= 5.0 * expected.sqrt(),
        "count is {count}; expected {expected}"
    );
}

fn count_matches(operations: &[ScheduledOperation], is_match: impl Fn(&ScheduledOperation) -> bool) -> usize {
    operations.iter().filter(|operation| is_match(operation)).count()
}

fn compute_harmonic_number(count: u64) -> f64 {
    (1..=count).map(|rank| 1.0 / rank as f64).sum()
}

#[test]
fn derive_schedule_and_keys_from_seed_only() {
    let (datasets, operations) = build_schedule(&[], "");
    let (same_datasets, same_operations) = build_schedule(&[("timeout_ms = 500", "timeout_ms = 9")], "");
    let (other_datasets, other_operations) = build_schedule(&[("seed = 7", "seed = 8")], "");
    assert_eq!(operations, same_operations);
    assert_eq!(datasets[0].locate_object(5), same_datasets[0].locate_object(5));
    assert_ne!(operations[0], other_operations[0]);
    assert_ne!(datasets[0].locate_object(5), other_datasets[0].locate_object(5));
}

#[test]
fn keep_operations_when_filtering_by_client() {
    let (datasets, mut expected) = build_schedule(&[], "");
    expected.retain(|operation| operation.client_index == 4);
    let workload = parse_workload(&edit_workload(&[], ""), NODE_COUNT).unwrap();
    let mut schedule = Schedule::new(&workload, &datasets, NODE_COUNT);
    assert!(std::iter::from_fn(|| schedule.find_operation(|client_index| client_index == 4)).eq(expected));
}

#[test]
fn follow_rate_weights_and_mix() {
    let (_, operations) = build_schedule(&[], "");
    assert!(operations.is_sorted_by_key(|operation| operation.time_ns));
    assert!(operations.last().unwrap().time_ns < 10_000_000_000);
    assert_count_near(operations.len(), 150_000.0);
    assert_count_near(count_matches(&operations, |operation| operation.group_index == 1), 37_500.0);
    assert_count_near(count_matches(&operations, |operation| operation.kind == OperationKind::Get), 67_500.0);
    for client_index in 0..6 {
        assert_count_near(
            count_matches(&operations, |operation| operation.client_index == client_index),
            25_000.0,
        );
    }
    // An exponential gap exceeds its mean with probability 1/e.
    let long_gaps =
        operations.windows(2).filter(|pair| pair[1].time_ns - pair[0].time_ns > 1_000_000_000 / 15_000);
    assert_count_near(long_gaps.count(), 150_000.0 / std::f64::consts::E);
}

#[test]
fn multiply_overlapping_phases() {
    let phases = "[[phases]]\nstart_s = 2\nend_s = 6\nmultiplier = 2\n\
                  [[phases]]\nstart_s = 4\nend_s = 8\nmultiplier = 3\ngroup = \"videos\"\n\
                  [[phases]]\nstart_s = 8\nend_s = 9\nmultiplier = 0\n";
    let (_, operations) = build_schedule(&[], phases);
    for (second, multipliers) in
        [(1, [1, 1]), (3, [2, 2]), (5, [2, 6]), (7, [1, 3]), (8, [0, 0]), (9, [1, 1])]
    {
        for (group_index, rate) in [(0, 11_250 * multipliers[0]), (1, 3750 * multipliers[1])] {
            let count = count_matches(&operations, |operation| {
                operation.time_ns / 1_000_000_000 == second && operation.group_index == group_index
            });
            assert_count_near(count, f64::from(rate));
        }
    }
}

#[test]
fn create_in_order_expire_oldest_and_favor_latest() {
    let (datasets, operations) = build_schedule(&[], "");
    assert_eq!([datasets[0].preload_count, datasets[1].preload_count], [1000, 2000]);
    let mut candidates = 0..1000;
    let (mut newest_count, mut expected_newest_count) = (0, 0.0);
    for operation in operations.iter().filter(|operation| operation.group_index == 0) {
        match operation.kind {
            OperationKind::Create => {
                assert_eq!(operation.object_index, candidates.end);
                candidates.end += 1;
            }
            OperationKind::Expire => assert_eq!(Some(operation.object_index), candidates.next()),
            _ => {
                assert!(candidates.contains(&operation.object_index));
                newest_count += usize::from(operation.object_index == candidates.end - 1);
                // The harmonic number of n is ln(n) plus the Euler-Mascheroni constant.
                expected_newest_count += 1.0 / (((candidates.end - candidates.start) as f64).ln() + 0.5772);
            }
        }
    }
    assert_count_near(newest_count, expected_newest_count);
}

#[test]
fn draw_zipf_over_preloaded_objects() {
    let (_, operations) = build_schedule(&[("\"latest\"", "\"zipf\""), ("expire = 1, ", "")], "");
    let gets: Vec<_> =
        operations.into_iter().filter(|operation| operation.kind == OperationKind::Get).collect();
    assert!(gets.iter().all(|operation| operation.object_index < 1000));
    for rank in [1, 2, 10] {
        let expected = gets.len() as f64 / rank as f64 / compute_harmonic_number(1000);
        assert_count_near(count_matches(&gets, |operation| operation.object_index == 1000 - rank), expected);
    }
}

#[test]
fn scatter_popular_objects_over_all_ages() {
    let (_, operations) = build_schedule(&[("\"latest\"", "\"scattered\""), ("expire = 1, ", "")], "");
    let mut get_counts = [0; 1000];
    let gets = operations.iter().filter(|operation| operation.kind == OperationKind::Get);
    gets.clone().for_each(|operation| get_counts[operation.object_index as usize] += 1);
    let mut ranked_indexes = Vec::from_iter(0..get_counts.len());
    ranked_indexes.sort_by_key(|&index| std::cmp::Reverse(get_counts[index]));
    for rank in [1, 2, 10] {
        let expected = gets.clone().count() as f64 / rank as f64 / compute_harmonic_number(1000);
        assert_count_near(get_counts[ranked_indexes[rank - 1]], expected);
    }
    let age_deciles = BTreeSet::from_iter(ranked_indexes[..40].iter().map(|index| index / 100));
    assert_eq!(age_deciles.len(), 10);
}

#[test]
fn draw_hot_set_from_newest_preloaded_objects() {
    let (_, mut operations) = build_schedule(&[], "");
    operations.retain(|operation| operation.group_index == 1);
    let count_object = |index| count_matches(&operations, |operation| operation.object_index == index);
    let uniform_count = operations.len() as f64 * 0.5 / 2000.0;
    // 0.5 keys per node round up to 2.
    assert_count_near(count_object(1999), operations.len() as f64 / 4.0 + uniform_count);
    assert_count_near(count_object(1998), operations.len() as f64 / 4.0 + uniform_count);
    assert_count_near(count_object(1997), uniform_count);
}

#[test]
fn create_when_no_key_is_selectable() {
    let replacements = [("objects_per_node = 1000", "objects_per_node = 0"), ("\"latest\"", "\"zipf\"")];
    let (_, operations) = build_schedule(&replacements, "");
    assert_eq!(
        operations.iter().find(|operation| operation.group_index == 1).unwrap().kind,
        OperationKind::Create
    );
    assert_eq!(count_matches(&operations, |operation| operation.kind == OperationKind::Get), 0);
}

#[test]
fn expand_placeholders_once_per_asset() {
    let (datasets, _) = build_schedule(&[], "");
    let ((bucket, key), (last_bucket, last_key)) =
        (datasets[1].locate_object(8), datasets[1].locate_object(11));
    assert_eq!((&key[8..], &last_key[8..]), ("/000000000002/00000", "/000000000002/00003"));
    assert_eq!((bucket, &key[..8]), (last_bucket, &last_key[..8]));
    assert_ne!(key[..8], datasets[1].locate_object(12).1[..8]);
    for (index, date) in [(299, "/2020/01/01/"), (300, "/2020/01/02/"), (300 * 60, "/2020/03/01/")] {
        assert_eq!(&datasets[0].locate_object(index).1[16..28], date);
    }
}

#[test]
fn draw_buckets_and_users_by_rank() {
    let (datasets, _) = build_schedule(&[], "");
    let objects: Vec<_> = (0..20_000).map(|index| datasets[0].locate_object(index)).collect();
    assert!(objects.iter().all(|(_, key)| key.len() == 52));
    assert_eq!(objects.iter().map(|(_, key)| key).collect::<BTreeSet<_>>().len(), 20_000);
    assert_eq!(objects.iter().map(|(_, key)| &key[..16]).collect::<BTreeSet<_>>().len(), 30);
    for rank in 1..=4 {
        let count = objects.iter().filter(|(bucket, _)| *bucket == format!("photos-{}", rank - 1)).count();
        assert_count_near(count, 20_000.0 / f64::from(rank) / compute_harmonic_number(4));
    }
}

#[test]
fn generate_records_within_inclusive_ranges() {
    let (datasets, _) = build_schedule(&[], "");
    let contents: Vec<_> = (0..2000).map(|seed| generate_content(datasets[0].group.record, seed)).collect();
    let location_counts: BTreeSet<_> = contents.iter().map(|content| content.locations.len()).collect();
    let metadata_lengths: BTreeSet<_> =
        contents.iter().map(|content| content.metadata["data"].len()).collect();
    assert_eq!(location_counts, (1..=3).collect());
    assert_eq!(metadata_lengths, (0..=40).collect());
    assert!(contents.iter().all(|content| content.size < 1 << 40 && content.checksum.0.len() == 32));
    assert!(contents.iter().all(|content| content.locations[0].blob_id.0.len() == 16));
}

#[test]
fn cut_list_prefix_at_slash() {
    assert_eq!([0, 1, 2, 3].map(|depth| get_list_prefix("a/b/c", depth)), ["", "a/", "a/b/", "a/b/"]);
}

#[test]
fn round_per_node_quantities_up() {
    assert_eq!(
        [(0.5, 9), (0.1, 30), (9200.0, 9), (0.0, 3)].map(|(value, nodes)| scale_quantity(value, nodes)),
        [5, 3, 82_800, 0]
    );
}

use zonemeta_bench::capacity::RateSearch;

fn search_rate(start_rate: u64, capacity: u64) -> Option<u64> {
    let mut search = RateSearch::new(start_rate, 0.05);
    for _ in 0..20 {
        let Some(rate) = search.choose_rate() else { return search.highest_passing };
        search.record_trial(rate, rate <= capacity);
    }
    panic!("the search did not end: {search:?}");
}

#[test]
fn find_capacity_within_precision_from_either_side() {
    for start_rate in [1000, 23_456, 200_000] {
        let rate = search_rate(start_rate, 23_456).unwrap();
        assert!((22_339..=23_456).contains(&rate), "rate is {rate}");
    }
}

#[test]
fn stop_when_no_rate_passes() {
    assert_eq!(search_rate(9200, 0), None);
}

use zonemeta_bench::random_faults::draw_faults;
use zonemeta_testbed::{Action, Fault, validate_faults};

#[test]
fn draw_valid_faults_that_end_before_the_schedule() {
    for seed in 0..50 {
        for node_count in [3, 9] {
            let faults = draw_faults(seed, 2.0, 300.0, node_count);
            validate_faults(&faults, node_count).unwrap();
            assert!(faults.iter().all(|fault| fault.at_s + fault.duration_s.unwrap_or(0.0) < 300.0));
            assert!(faults.iter().all(|fault| fault.duration_s.is_some() || fault.action == Action::Restart));
            assert_eq!(faults, draw_faults(seed, 2.0, 300.0, node_count));
        }
    }
    assert_ne!(draw_faults(1, 2.0, 300.0, 9), draw_faults(2, 2.0, 300.0, 9));
}

#[test]
fn draw_every_action_and_quorum_loss() {
    let faults = draw_faults(5, 5.0, 1800.0, 9);
    for action in
        [Action::Kill, Action::Wipe, Action::Restart, Action::Pause, Action::Partition, Action::SlowDisk]
    {
        let count = faults.iter().filter(|fault| fault.action == action).count();
        assert!(count * 10 > faults.len(), "{count} of {} faults are {action:?}", faults.len());
    }
    let is_zone_loss = |fault: &Fault| fault.action == Action::Kill && fault.nodes.is_none();
    assert!(
        faults.windows(3).any(|triple| triple.iter().all(is_zone_loss) && triple[0].at_s == triple[2].at_s)
    );
    let mut wipes = faults.iter().filter(|fault| fault.action == Action::Wipe);
    assert!(wipes.all(|fault| fault.get_targets(9).len() == 1));
}

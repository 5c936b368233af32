//! Smooths the host's measurements of its cores' speed. A change moves replicas, so only a lasting one is reported.

use std::sync::{Arc, Mutex};

/// The time constant of the moving average, in samples.
const SMOOTHING_SAMPLE_COUNT: u32 = 30;
/// Fewer samples are not reported.
const MIN_SAMPLE_COUNT: u32 = 5;
/// The reported speed follows the average once they differ by this fraction.
const MIN_REPORTED_CHANGE: f64 = 0.08;

/// Clones share one estimate.
#[derive(Clone, Default)]
pub struct CoreSpeedEstimator(Arc<Mutex<Estimate>>);

impl CoreSpeedEstimator {
    /// Call about once a second. `speed` has a unit that all nodes share.
    pub fn record_sample(&self, speed: u32) {
        self.0.lock().unwrap().record_sample(speed);
    }

    /// Returns 0 while the speed is unknown.
    pub fn get_speed(&self) -> u32 {
        self.0.lock().unwrap().reported_speed.round() as u32
    }
}

#[derive(Default)]
struct Estimate {
    sample_count: u32,
    mean_speed: f64,
    reported_speed: f64,
}

impl Estimate {
    fn record_sample(&mut self, speed: u32) {
        self.sample_count = (self.sample_count + 1).min(SMOOTHING_SAMPLE_COUNT);
        self.mean_speed += (f64::from(speed) - self.mean_speed) / f64::from(self.sample_count);
        if self.sample_count >= MIN_SAMPLE_COUNT
            && (self.mean_speed - self.reported_speed).abs() > MIN_REPORTED_CHANGE * self.reported_speed
        {
            self.reported_speed = self.mean_speed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_a_lasting_change() {
        let estimator = CoreSpeedEstimator::default();
        let record_samples = |sample_count, speed| {
            (0..sample_count).for_each(|_| estimator.record_sample(speed));
            estimator.get_speed()
        };
        assert_eq!(record_samples(4, 1000), 0);
        assert_eq!(record_samples(60, 1000), 1000);
        assert_eq!(record_samples(4, 500), 1000);
        assert!((500..=545).contains(&record_samples(150, 500)));
    }
}

//! The planner in a closed loop. `cargo test --release -p zonemeta-placement -- --nocapture` prints figures.

mod balance;
mod membership;
mod model;
mod properties;
mod repair;

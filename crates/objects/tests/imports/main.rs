//! Imports into a bucket that takes writes and collects garbage.

mod bucket;
mod cases;
#[path = "../common/mod.rs"]
mod common;
mod known_issues;
mod model;
mod outcomes;
mod restores;
mod retention;
mod rules;

//! What the operating system provides: cores, memory, disk space and scheduling.

pub(crate) mod affinity;
pub(crate) mod core_speed;
pub(crate) mod huge_pages;
pub(crate) mod purging_allocator;
pub(crate) mod reserve_file;
pub(crate) mod resources;
pub(crate) mod runnable_clock;
pub(crate) mod runtime_directory;
pub(crate) mod time_slice;

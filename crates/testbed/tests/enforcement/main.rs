//! Checks each enforcement from inside a stand-in node. Where the machine cannot enforce a
//! setting, the test checks that the testbed lists it as unenforced instead.
//!
//! Time is asserted only as a lower bound, which a busy machine cannot violate.

mod cleanup;
mod disk;
mod fixture;
mod network;
mod process;
mod validation;

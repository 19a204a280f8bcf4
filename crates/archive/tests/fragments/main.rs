//! The code, the catalog's rules and the files of one node. The simulator tests the machine.

mod catalog;
mod coding;
mod disk_errors;
mod placement;
mod support;

#[allow(dead_code, reason = "the store's own tests use the rest")]
#[path = "../../../log-store/tests/suite/faulty_disk.rs"]
mod faulty_disk;
#[allow(dead_code, reason = "the store's own tests use the rest")]
#[path = "../../../log-store/tests/suite/model.rs"]
mod model;
#[allow(dead_code, reason = "the store's own tests use the rest")]
#[path = "../../../log-store/tests/suite/workload.rs"]
mod workload;

//! Tests of the store through its public API, against an in-memory model.

mod archived;
mod archived_large_entries;
mod backlog;
mod backup;
mod collection;
mod concurrency;
mod contract;
mod crash;
mod damage;
mod device_damage;
mod faulty_disk;
mod imitation;
mod io_errors;
mod log_damage;
mod log_headers;
mod manifest_pages;
mod model;
mod opaque;
mod released_segments;
mod resources;
mod volumes;
mod workload;

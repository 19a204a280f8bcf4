//! Tests of the store through its public API, against an in-memory model.

mod backlog;
mod backup;
mod collection;
mod concurrency;
mod contract;
mod crash;
mod damage;
mod imitation;
mod model;
mod released_segments;
mod resources;
mod volumes;
mod workload;

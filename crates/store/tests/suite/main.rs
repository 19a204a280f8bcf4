//! Tests of the store through its public API, against an in-memory model.

mod concurrency;
mod contract;
mod crash;
mod damage;
mod model;
mod resources;
mod workload;

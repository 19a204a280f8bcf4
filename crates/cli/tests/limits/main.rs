//! The limits of `docs/limits.md`, just below and far above, on nodes under a memory and time cap.
//! No memory cap may exceed the allowance in its section "Memory at the limits".
//!
//! The ignored tests need several GiB of memory or most of a minute. Run everything, and see each
//! node's peak memory, with `cargo test -p veract --test limits -- --include-ignored --nocapture`.

mod capped_cluster;
mod connections;
mod gateway;
mod guests;
mod memory;

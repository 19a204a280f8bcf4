//! One storage node, driven packet by packet. The simulator tests storage in a whole network.

#[macro_use]
#[path = "../../../cli/tests/known_issues/expect_failure.rs"]
mod expect_failure;

mod admission;
mod adoption;
mod backlog;
mod cluster;
mod consistent_prefix;
mod cut_rules;
mod damage;
mod denial;
mod harness;
mod limits;
mod lying_replica;
mod machines;
mod node;
mod premises;
mod replicas;

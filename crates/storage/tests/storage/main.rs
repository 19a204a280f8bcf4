//! One storage node, driven packet by packet. The simulator tests storage in a whole network.

mod accepted_losses;
mod admission;
mod adoption;
mod assignments;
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
mod non_validators;
mod premises;
mod replicas;
mod stored_rows;
mod validated_cuts;
mod validation;

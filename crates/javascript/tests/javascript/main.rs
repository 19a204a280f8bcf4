mod building;
mod code_sharing;
mod large_states;
mod market;
mod outside_state;
mod payloads;
mod scenarios;
mod support;

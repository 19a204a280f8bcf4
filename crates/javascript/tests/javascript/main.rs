mod building;
mod code_sharing;
mod large_states;
mod market;
mod payloads;
mod scenarios;
mod support;

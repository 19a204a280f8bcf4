mod building;
mod large_states;
mod market;
mod payloads;
mod scenarios;
mod support;

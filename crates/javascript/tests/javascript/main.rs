mod building;
mod payloads;
mod scenarios;
mod support;

//! A process state as a Merkle DAG of content-addressed objects: one root, a group for each MiB of
//! changed memory, and a leaf for each 16 KiB. Pages of timers and of early messages are children of the root.

mod export;
mod flat;
mod inspect;
mod objects;
mod patch;
mod restore;
mod root;

pub use export::{StateManifest, StateObject};
pub use inspect::{FieldDifference, MemoryDifference, StateDiff};
pub use patch::PatchBase;
pub use restore::{MAX_STATE_OBJECT_BYTES, RestoreError, StateRestore, restore_process};
pub use root::{is_retired_root, parse_root_position, parse_root_upgrades};

//! Files that commands write.

use std::fs;

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

#[test]
fn output_does_not_replace_an_inventory_with_many_admitted_keys() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    user.spawn_process("example:counter --out first.assignment");
    let keys = format!("  '{}',\n", user.public_key).repeat(70);
    let inventory =
        format!("admitted_keys = [\n{keys}]\n[[nodes]]\nrole = 'storage'\nhosts = ['127.0.0.1']\n");
    let path = user.directory.join("large-inventory.toml");
    fs::write(&path, &inventory).unwrap();
    let mut spawn = user.build_command("spawn example:counter --out large-inventory.toml");
    let output = spawn.output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 2)), "{output:?}");
    expect_failure!(assert!(fs::read(&path).unwrap() == inventory.as_bytes()));
}

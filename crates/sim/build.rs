//! Lists the counters in the source of the roles, so that a large run must also reach a new one.

use std::{collections::BTreeSet, fs, io, path::Path};

/// The name of each counter starts with that of its crate.
const CRATES: [&str; 4] = ["compute", "replication", "scheduler", "storage"];

/// Adds the string literals with `prefix` in the arguments of each call to `count` under `path`.
fn collect_counters(path: &Path, prefix: &str, names: &mut BTreeSet<String>) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?
            .try_for_each(|entry| collect_counters(&entry?.path(), prefix, names));
    }
    let source = fs::read_to_string(path)?;
    for call in source.split(".count(").skip(1) {
        let arguments = call.split(')').next().unwrap_or(call);
        let literals = arguments.split('"').skip(1).step_by(2);
        names.extend(literals.filter(|name| name.starts_with(prefix)).map(str::to_owned));
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let mut names = BTreeSet::new();
    for name in CRATES {
        let directory = format!("../{name}/src");
        println!("cargo::rerun-if-changed={directory}");
        collect_counters(Path::new(&directory), name, &mut names)?;
    }
    println!("cargo::rustc-env=ROLE_COUNTERS={}", Vec::from_iter(names).join(" "));
    Ok(())
}

//! What an added node inherits. The inventory is not kept, so its values come from the existing nodes.

use std::path::{Path, PathBuf};

use crate::directory::RELATIVE_ROOT;
use crate::file::read_toml;
use crate::{NetworkDirectory, NodeConfig, Settings};

/// The values that more than half of a directory's node configurations have.
#[derive(Clone, Debug, Default)]
pub struct NodeDefaults {
    /// The parent of the data directories, as [`NetworkDirectory::create_node_files`] takes it.
    pub data_root: Option<PathBuf>,
    pub settings: Settings,
}

impl NetworkDirectory {
    /// Reads the configurations of the nodes `names`, and skips those that are absent or invalid.
    pub fn read_node_defaults<'a>(&self, names: impl Iterator<Item = &'a str>) -> NodeDefaults {
        let read_config = |name| read_toml::<NodeConfig>(&self.node_config_file(name)).ok();
        let configs = Vec::from_iter(names.filter_map(read_config));
        let roots = configs.iter().filter_map(|config| get_data_root(&config.data_directory));
        let tables =
            configs.iter().filter_map(|config| toml::Table::try_from(&config.settings).ok());
        let settings =
            toml::Table::from_iter(list_majority_values(tables.flatten(), configs.len()));
        NodeDefaults {
            data_root: list_majority_values(roots, configs.len()).pop().map(Path::to_owned),
            settings: settings.try_into().expect("each value comes from valid settings"),
        }
    }
}

fn get_data_root(data_directory: &Path) -> Option<&Path> {
    let parent = data_directory.parent()?;
    if parent.is_absolute() { Some(parent) } else { parent.strip_prefix(RELATIVE_ROOT).ok() }
}

/// Returns those of `values` that occur in more than half of `config_count` configurations.
fn list_majority_values<T: PartialEq>(
    values: impl Iterator<Item = T>,
    config_count: usize,
) -> Vec<T> {
    let mut counts = Vec::<(T, usize)>::new();
    for value in values {
        match counts.iter_mut().find(|(other, _)| *other == value) {
            Some((_, count)) => *count += 1,
            None => counts.push((value, 1)),
        }
    }
    counts
        .into_iter()
        .filter(|(_, count)| 2 * count > config_count)
        .map(|(value, _)| value)
        .collect()
}

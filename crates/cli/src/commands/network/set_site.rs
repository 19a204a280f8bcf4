//! `veract network set-site`.

use std::collections::BTreeMap;

use serde_json::json;
use veract_config::normalize_site_name;
use veract_protocol::{LaneId, Registry, SiteAssignment};

use super::administrator::{Administrator, AdministratorArguments};
use super::remove_node::find_node;
use crate::failure::CommandResult;
use crate::options::GlobalOptions;

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  veract network set-site eu=storage-0,compute-0 us=storage-1,compute-1"
)]
pub struct Arguments {
    /// Sites and their nodes' names, applied as one change; an empty SITE removes the nodes' site
    #[arg(required = true, value_name = "SITE=NODE,...", value_parser = parse_assignment)]
    assignments: Vec<(String, Vec<String>)>,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let registry = administrator.client.registry();
    let mut assignments = Vec::new();
    for (site, names) in &arguments.assignments {
        let nodes = names.iter().map(|name| Ok(find_node(&registry, name)?.id));
        let site = Some(site.clone()).filter(|site| !site.is_empty());
        assignments.push(SiteAssignment { site, nodes: nodes.collect::<CommandResult<_>>()? });
    }
    let command = administrator.sign_change(registry.build_site_change(assignments))?;
    let registry_version = administrator.apply_command(command).await?;

    let registry = administrator.client.registry();
    let lanes = registry.parameters().lanes();
    let lane_sites: Vec<_> = lanes.map(|lane| get_lane_site_name(&registry, lane)).collect();
    let result = json!({ "registry_version": registry_version, "lane_sites": lane_sites });
    options.output.print_result(&result, || {
        let mut lane_counts = BTreeMap::<&str, usize>::new();
        for site in &lane_sites {
            *lane_counts.entry(site.as_deref().unwrap_or("no site")).or_default() += 1;
        }
        let counts = lane_counts.iter().map(|(site, count)| format!("{count} in {site}"));
        let counts = Vec::from_iter(counts).join(", ");
        format!("Recorded the sites at registry version {registry_version}. Lanes: {counts}.")
    });
    Ok(())
}

pub fn get_lane_site_name(registry: &Registry, lane: LaneId) -> Option<String> {
    Some(registry.get_site_name(registry.get_lane_site(lane)?)?.to_owned())
}

pub fn format_with_site(name: &str, site: Option<&str>) -> String {
    site.map_or_else(|| name.to_owned(), |site| format!("{name} ({site})"))
}

fn parse_assignment(text: &str) -> Result<(String, Vec<String>), &'static str> {
    let (site, names) = text.split_once('=').ok_or("expected SITE=NODE,...")?;
    Ok((normalize_site_name(site), names.split(',').map(|name| name.trim().to_owned()).collect()))
}

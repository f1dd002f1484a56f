//! What several commands say about sites.

use anyhow::bail;
use daybook_cluster::{Peer, Roster, Site};
use daybook_node::sites::{preference, preference_wait, warnings};

use crate::common::say;

/// Adds a column to a table, if any node has a site. The rows are a heading, the members in order, and
/// any others.
pub fn add_column(rows: &mut [Vec<String>], place: usize, roster: &Roster) {
    if roster.sites.is_empty() {
        return;
    }
    let sites = roster.node.iter().map(|it| label(roster, it.name));
    let mut cells = ["SITE".to_owned()].into_iter().chain(sites);
    rows.iter_mut().for_each(|row| row.insert(place, cells.next().unwrap_or_default()));
}

fn label(roster: &Roster, name: Peer) -> String {
    roster.sites.of(name).map_or("-".into(), ToString::to_string)
}

/// Prints the preference, and the risks of the layout.
pub fn describe(roster: &Roster) {
    if let Some(preference) = preference(roster) {
        say!("{preference}");
    }
    super::tell(&warnings(roster));
}

/// Says so if `leader` will be asked to give way to a preferred site.
pub fn warn_of_return(roster: &Roster, leader: Peer) {
    let own = roster.sites.of(leader);
    let better = roster.sites.preferred.iter().take_while(|&site| Some(site) != own);
    let better = Vec::from_iter(better.map(Site::to_string));
    if !better.is_empty() {
        say!(
            "The lead will move from {leader} to {}, once a replica there has been healthy for {} s \
             or more. `daybook lead --no-preference` prevents that.",
            better.join(" or "),
            preference_wait().as_secs()
        );
    }
}

pub fn require_distinct(sites: &[Site]) -> anyhow::Result<()> {
    match sites.iter().enumerate().find(|&(place, site)| sites[..place].contains(site)) {
        Some((_, site)) => bail!("site {site} is named twice"),
        None => Ok(()),
    }
}

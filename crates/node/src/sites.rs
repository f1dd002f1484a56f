//! What the roster's sites mean to the cores, and to an operator.

use std::sync::Arc;
use std::time::Duration;

use daybook_cluster::{Peer, Roster, Site};
use daybook_log::{Ranks, Timing};
use daybook_projection::{Placement, Projection};
use serde::Serialize;
use tokio::sync::watch;

use crate::Survey;
use crate::advice::{Advice, list};
use crate::report::Report;

fn sites_of_logs(roster: &Roster) -> impl Iterator<Item = Option<&Site>> {
    roster.logs().map(|id| roster.sites.of(Peer::Log(id)))
}

pub(crate) fn ranks(roster: &Roster) -> Ranks {
    Ranks::new(sites_of_logs(roster), &Vec::from_iter(&roster.sites.preferred))
}

/// Tells the projection where it stands, now and after each change of the roster.
pub(crate) fn keep_placed(projection: Projection, mut rosters: watch::Receiver<Arc<Roster>>) {
    let place = move |roster: &Roster| {
        let labels = roster.projections().map(|id| (id, roster.sites.of(Peer::Projection(id))));
        let (logs, labels) = (Vec::from_iter(sites_of_logs(roster)), Vec::from_iter(labels));
        projection.place(Placement::new(projection.config().id, &logs, &labels));
    };
    place(&rosters.borrow_and_update());
    tokio::spawn(async move {
        while rosters.changed().await.is_ok() {
            place(&Arc::clone(&rosters.borrow_and_update()));
        }
    });
}

/// A node's report, with the site that a roster gives it. One that is down has a site too.
#[derive(Serialize)]
pub struct Sited<'a> {
    #[serde(flatten)]
    report: &'a Report,
    site: Option<&'a Site>,
}

pub fn with_sites<'a>(survey: &'a Survey, roster: &'a Roster) -> Vec<Sited<'a>> {
    survey.nodes.iter().map(|report| Sited { report, site: roster.sites.of(report.name) }).collect()
}

/// The least time for which a preferred replica must be healthy before it is given the lead.
pub fn preference_wait() -> Duration {
    Timing::default().preference
}

/// The sites that are preferred for the lead, as a sentence.
pub fn preference(roster: &Roster) -> Option<String> {
    let names = Vec::from_iter(roster.sites.preferred.iter().map(Site::to_string));
    (!names.is_empty()).then(|| format!("The lead is preferred in {}.", names.join(", then in ")))
}

/// The risks of a layout that has sites. They are no fault of any node.
pub fn warnings(roster: &Roster) -> Vec<Advice> {
    if roster.sites.is_empty() {
        return Vec::new();
    }
    [majority(roster), unlabelled(roster), lone_site_of_projections(roster)]
        .into_iter()
        .flatten()
        .collect()
}

fn majority(roster: &Roster) -> Option<Advice> {
    let (all, logs) = (roster.logs().count(), roster.sites.logs());
    let (site, held) = logs.iter().find(|(_, held)| all > 1 && held.len() > all / 2)?;
    let surplus = &held[all / 2..];
    let (first, limit) = (surplus[0], all / 2);
    Some(Advice {
        wrong: format!(
            "Site {site} holds {} of the {all} log replicas, so its loss would stop the cluster.",
            held.len()
        ),
        remedy: format!(
            "Use three sites or more, with at most {limit} in each. Move {} elsewhere{}, as in \
             `daybook member replace {first} HOST:PORT@SITE`. If a label is wrong, run \
             `daybook member site {first} SITE`.",
            list(surplus),
            if surplus.len() > 1 { ", one at a time" } else { "" }
        ),
    })
}

fn unlabelled(roster: &Roster) -> Option<Advice> {
    let names = roster.node.iter().map(|member| member.name);
    let names = Vec::from_iter(names.filter(|&name| roster.sites.of(name).is_none()));
    let first = names.first()?;
    Some(Advice {
        wrong: format!("No site is known for {}.", list(&names)),
        remedy: format!("Name each one's, as in `daybook member site {first} SITE`."),
    })
}

fn lone_site_of_projections(roster: &Roster) -> Option<Advice> {
    let mut sites = roster.projections().map(|id| roster.sites.of(Peer::Projection(id)));
    let site = sites.next()??;
    (roster.sites.logs().len() > 1 && sites.all(|other| other == Some(site))).then(|| Advice {
        wrong: format!("Site {site} holds every projection, so its loss would stop all clients."),
        remedy: "Add one elsewhere, with `daybook member add HOST:PORT@SITE`.".into(),
    })
}

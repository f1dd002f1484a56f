//! `daybook renew`.

use anyhow::ensure;
use daybook_cluster::{Authority, CERTIFICATE_DAYS, KeyFile, Membership, Peer};
use daybook_node::{Control, ControlError};
use futures_util::future::join_all;

use crate::common::{ConfigArg, block_on, say};
use crate::operator::{lock_keys, survey_members};

/// Renew every node's certificate, with no stop
///
/// Run it in the folder that `init` or `up` made. Each running node checks its new certificate,
/// saves it, and uses it for new connections. Keys do not change; `member replace` changes one.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// How long the new certificates last
    #[arg(long, default_value_t = CERTIFICATE_DAYS, value_parser = clap::value_parser!(u16).range(1..=3650))]
    days: u16,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let home = args.config.home()?;
    let _lock = lock_keys(&home)?;
    let config = home.config()?;
    block_on(survey_members(&config))?;
    let authority = Authority::open(&home, config.cluster)?;
    authority.renew_operator(args.days)?;
    authority.save_browser_certificate(&config.roster)?;
    let operator = Membership::load(&home, Peer::Operator)?;
    let members = &config.roster.node;
    let renewed =
        members.iter().map(|member| Ok((member.name, authority.renew(member, args.days)?)));
    let renewed = renewed.collect::<anyhow::Result<Vec<_>>>()?;

    let install = async |(node, pem)| -> Result<(), ControlError> {
        Control::connect(&operator, node).await?.install_certificate(pem).await
    };
    let outcomes = block_on(async { Ok(join_all(renewed.into_iter().map(install)).await) })?;
    for (member, outcome) in members.iter().zip(&outcomes) {
        let (name, file) = (member.name, home.key_path(member.name, KeyFile::Certificate));
        match outcome {
            Ok(()) => say!("{name}: renewed for {} days", args.days),
            Err(error) => say!("{name}: not installed ({error}); copy {} to it", file.display()),
        }
    }
    let own = home.key_path(Peer::Operator, KeyFile::Certificate);
    say!(
        "operator: renewed for {} days; copy {} to wherever `backup` runs",
        args.days,
        own.display()
    );
    ensure!(outcomes.iter().all(Result::is_ok), "some nodes still have their old certificates");
    Ok(())
}

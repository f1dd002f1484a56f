//! `daybook receipt`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use daybook_client::{Client, ClientError, Rows, Target};
use daybook_cluster::{Home, Peer};
use daybook_evidence::receipt::{Policies, Question, Receipt, Reproduced, Today};
use daybook_format::Position;
use daybook_proof::{Name, PublicKeys};
use futures_util::future::try_join_all;

use crate::common::{ConfigArg, UrlArg, block_on, say};
use crate::output::remark;
use crate::verify::{Opening, Scratch, needs_keys, open_log};

const DEFAULT_SIGNERS: usize = 3;
/// Projections answer with the horizon and the version that each has then, which may move between them.
const TRIES: usize = 5;

/// Get a query's answer signed by several projections, or check such a receipt
///
/// Each projection runs the query itself, under your role. If any two disagree, nothing is written
/// and the command fails.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(after_help = "Examples:\n  daybook receipt --position 17 --out rx.json 'SELECT * FROM \
                        prescriptions WHERE rx_id = $1' 88-4410\n  daybook receipt keys > \
                        keys.txt\n  daybook receipt verify rx.json --keys keys.txt --log D/log1")]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    make: Make,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the cluster's public keys, as C2SP verifier keys
    Keys(ConfigArg),
    /// Check a receipt offline
    Verify(Verify),
}

#[derive(clap::Args)]
struct Make {
    #[command(flatten)]
    target: UrlArg,
    /// The position to answer at [default: the statement's AS OF, or else the commit point]
    #[arg(long, value_parser = clap::value_parser!(i64).range(0..))]
    position: Option<i64>,
    /// How many of the URL's hosts must sign [default: 3, or all of them if there are fewer]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    signers: Option<u16>,
    /// The file to write [default: standard output]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// The text that stands for NULL among the parameters
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
    /// One query
    #[arg(required = true)]
    sql: Option<String>,
    /// The values of $1, $2...
    #[arg(allow_negative_numbers = true)]
    parameters: Vec<String>,
}

#[derive(clap::Args)]
struct Verify {
    receipt: PathBuf,
    /// What `daybook receipt keys` printed, or a cluster.toml or its folder
    #[arg(long, value_name = "FILE")]
    keys: PathBuf,
    /// How many projections must have signed
    #[arg(long, value_name = "N", default_value_t = 2)]
    signers: usize,
    /// Also replay this copy of the log, and compute the answer again
    #[arg(long, value_name = "DIR")]
    log: Option<PathBuf>,
    #[command(flatten)]
    opening: Opening,
    #[command(flatten)]
    scratch: Scratch,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.command {
        None => make(args.make),
        Some(Command::Verify(args)) => verify(&args),
        Some(Command::Keys(config)) => {
            say!("{}", keys_of(&config.home()?)?.to_string().trim_end());
            Ok(())
        }
    }
}

/// Retired projections are listed too, since what they signed still stands.
fn keys_of(home: &Home) -> anyhow::Result<PublicKeys> {
    let (config, mut keys) = (home.config()?, PublicKeys::default());
    let mut are_keys = true;
    for key in [&config.checkpoint_key].into_iter().chain(&config.former_checkpoint_keys) {
        are_keys &= keys.add(Name::of_log(config.cluster), key.0);
    }
    for member in config.roster.node.iter().chain(&config.roster.retired) {
        if let Peer::Projection(id) = member.name {
            are_keys &= keys.add(Name::of_projection(config.cluster, id), member.signing_key.0);
        }
    }
    ensure!(are_keys, "it lists a key that is not an Ed25519 public key");
    Ok(keys)
}

/// Whether it names a cluster's folder or configuration, and not a list of public keys.
pub fn is_home(path: &Path) -> bool {
    path.is_dir() || path.extension().is_some_and(|extension| extension == "toml")
}

pub fn read_keys(path: &Path) -> anyhow::Result<PublicKeys> {
    let read = || match is_home(path) {
        true => keys_of(&Home::of_config(path)?),
        false => Ok(std::fs::read_to_string(path)?.parse()?),
    };
    read().with_context(|| format!("cannot read the public keys in {}", path.display()))
}

fn make(args: Make) -> anyhow::Result<()> {
    let hosts = args.target.target()?.each_host()?;
    let wanted = args.signers.map_or(DEFAULT_SIGNERS.min(hosts.len()), usize::from);
    ensure!(
        wanted <= hosts.len(),
        "{wanted} signers need as many hosts, and the URL has {}",
        hosts.len()
    );
    let parameters = args
        .parameters
        .into_iter()
        .map(|given| Some(given).filter(|it| Some(it) != args.null.as_ref()));
    let question =
        Question { statement: args.sql.unwrap_or_default(), parameters: parameters.collect() };
    let receipt =
        block_on(async { gather(&connect(hosts, wanted).await?, &question, args.position).await })?;

    let json = serde_json::to_string_pretty(&receipt)? + "\n";
    match &args.out {
        Some(path) => {
            crate::output::to_file(path, |mut file| Ok(file.write_all(json.as_bytes())?))?;
        }
        None => crate::output::say_bytes(json.as_bytes()),
    }
    let (rows, position) = (receipt.answer.rows.len(), receipt.position);
    remark!(
        "({rows} row{}, position {position}, signed by {wanted})",
        if rows == 1 { "" } else { "s" }
    );
    Ok(())
}

/// Connects to the first `wanted` hosts that are serving.
async fn connect(hosts: Vec<Target>, wanted: usize) -> anyhow::Result<Vec<Client>> {
    let (mut clients, mut refusal) = (Vec::new(), None);
    for host in hosts {
        match host.connect().await {
            Ok(client) => clients.push(client),
            // Trying the password on every host would only count as more failed logins.
            Err(error) if error.code().is_some_and(|code| code.starts_with("28")) => bail!(error),
            Err(error) => refusal = Some(error),
        }
        if clients.len() == wanted {
            return Ok(clients);
        }
    }
    let refusal = refusal.map(|error| error.to_string()).unwrap_or_default();
    bail!(
        "only {} of the {wanted} projections needed can be reached ({refusal}); see --signers",
        clients.len()
    )
}

async fn gather(
    clients: &[Client],
    question: &Question,
    position: Option<i64>,
) -> anyhow::Result<Receipt> {
    let position = match position {
        Some(position) => position,
        None => testify(&clients[0], question, None).await?.position.get() as i64,
    };
    for _ in 0..TRIES {
        let asked = clients.iter().map(|client| testify(client, question, Some(position)));
        let mut receipts = try_join_all(asked).await?.into_iter();
        let mut receipt = receipts.next().expect("there is at least one signer");
        match receipts.try_for_each(|other| receipt.join(&other)) {
            Err(error) if error.is_of_timing() => {}
            joined => {
                joined.context(
                    "no receipt was written; check those projections with `daybook verify`",
                )?;
                ensure!(
                    receipt.signatures() == clients.len(),
                    "two of the URL's hosts are the same projection"
                );
                return Ok(receipt);
            }
        }
    }
    bail!(
        "the projections had different retention horizons, policies or cluster versions {TRIES} times; try again"
    )
}

async fn testify(
    client: &Client,
    question: &Question,
    position: Option<i64>,
) -> anyhow::Result<Receipt> {
    let Question { statement, parameters } = question;
    let row = client
        .query_one("SELECT daybook.receipt($1, $2, $3)", &[statement, parameters, &position])
        .await;
    let receipt = Receipt::from_json(row.map_err(ClientError::from)?.try_get(0)?)?;
    ensure!(
        receipt.question() == *question
            && position.is_none_or(|it| it as u64 == receipt.position.get()),
        "a projection answered another question"
    );
    Ok(receipt)
}

fn verify(args: &Verify) -> anyhow::Result<()> {
    let (keys, shown) = (read_keys(&args.keys)?, args.receipt.display());
    let json =
        std::fs::read_to_string(&args.receipt).with_context(|| format!("cannot read {shown}"))?;
    let failed = || format!("{shown} FAILED");
    let receipt = Receipt::from_json(&json).with_context(failed)?;
    let verified = receipt.verify(&keys, args.signers).with_context(failed)?;
    let mut today = None;
    if let Some(path) = &args.log {
        let home = needs_keys(path)?.then_some(&*args.keys);
        let log = open_log(path, &args.opening.keys(home)?)?;
        let replayed = args.scratch.with(|scratch| receipt.reproduce(&*log, scratch))?;
        let Reproduced { horizon: proved, today: found } = replayed.with_context(failed)?;
        today = Some(found);
        if proved > receipt.horizon {
            say!(
                "note        history up to position {proved} has since been destroyed. The answer \
                 is the same without it"
            );
        } else if proved != receipt.horizon {
            say!(
                "note        its horizon is not proved, since a restore may have cut that off. \
                 The answer is the same under {proved}, which is"
            );
        }
    }

    let Receipt { role, statement, parameters, position, time, now, horizon, answer, .. } = receipt;
    let columns = answer.columns.into_iter().map(|column| column.name).collect();
    let quoted = |text: Option<String>| text.map_or("NULL".into(), |text| format!("{text:?}"));
    say!("statement   {statement:?}");
    if !receipt.search_path.is_public() {
        say!("search_path {:?}", receipt.search_path.to_string());
    }
    for (number, parameter) in (1..).zip(parameters) {
        say!("  ${number:<8} {}", quoted(parameter));
    }
    say!(
        "asked by    {role:?}\nposition    {position} of {}, at {time}",
        verified.checkpoint.origin
    );
    if let Some(now) = now.filter(|now| *now != time) {
        say!("now()       {now}, the time asked for");
    }
    if horizon != Position::ORIGIN {
        say!("horizon     {horizon}, so the answer leaves out what had ended by that position");
    }
    if let Some(Policies { role, position, now, settings, .. }) = receipt.policies {
        say!(
            "policies    of position {position}, so the answer leaves out what they hid from {role:?}"
        );
        if let Some(now) = now {
            say!("  now()     {now}");
        }
        for (name, value) in settings {
            say!("  setting   {name:?} = {}", quoted(value));
        }
    }
    let signers: Vec<_> = verified.signers.into_iter().filter_map(|name| name.projection).collect();
    say!("signed by   {}\n", signers.join(", "));
    say!("{}", crate::sql::to_columns(&Rows { columns, rows: answer.rows, count: 0 }));
    for stranger in verified.strangers {
        say!("not checked: a signature named {stranger:?}, whose key was not given");
    }
    const EARLIER: &str =
        "a replay of the log gives the same answer, by an earlier release's rules";
    match today {
        Some(Today::Same) => say!("a replay of the log gives the same answer"),
        Some(Today::Differs) => say!(
            "{EARLIER}\nnote: today's answer differs. The changelog lists what has been corrected"
        ),
        Some(Today::Refused(error)) => {
            say!("{EARLIER}\nnote: today's answer differs: the statement is now refused: {error}");
        }
        None => say!("not checked: the answer against a replay of the log; give --log"),
    }
    say!("ok");
    Ok(())
}

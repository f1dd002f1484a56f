//! The `daybook` command. Each subcommand is one module, with its `Args` and its `run`.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::output::remark;

mod allocator;
mod archive;
mod audit;
mod backup;
mod common;
mod completions;
mod demo;
mod destroy;
mod excuse;
mod export;
mod import;
mod init;
mod lead;
mod local;
mod log_lines;
mod member;
mod node;
mod operator;
mod output;
mod receipt;
mod renew;
mod restore;
mod sim;
mod sql;
mod status;
mod table;
mod up;
mod verify;

/// An auditable records database that speaks the PostgreSQL protocol.
#[derive(Parser)]
#[command(name = "daybook", version, max_term_width = 100)]
#[command(after_help = "Start with `daybook demo`. `daybook help COMMAND` says more about each.")]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Demo(demo::Args),
    Up(up::Args),
    Init(init::Args),
    Node(node::Args),
    Status(status::Args),
    Sql(sql::Args),
    Import(Box<import::Args>),
    Export(export::Args),
    Bench(Box<daybook_bench::Args>),
    Receipt(receipt::Args),
    Verify(verify::Args),
    Audit(audit::Args),
    Archive(archive::Args),
    Backup(backup::Args),
    Restore(restore::Args),
    Destroy(destroy::Args),
    Member(member::Args),
    Lead(lead::Args),
    Excuse(excuse::Args),
    Sim(sim::Args),
    Renew(renew::Args),
    Completions(completions::Args),
}

fn main() -> ExitCode {
    allocator::keep_freed_memory();
    let outcome = match Cli::try_parse() {
        Ok(cli) => run(cli.command),
        Err(misuse) if misuse.use_stderr() => misuse.exit(),
        Err(help) => {
            output::note(help.print());
            Ok(())
        }
    };
    match outcome.and_then(|()| output::check_said()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            remark!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Up(args) => up::run(args),
        Command::Init(args) => init::run(args),
        Command::Node(args) => node::run(args),
        Command::Status(args) => status::run(args),
        Command::Sql(args) => sql::run(args),
        Command::Import(args) => import::run(*args),
        Command::Export(args) => export::run(args),
        Command::Bench(args) => {
            allocator::keep_all_memory();
            daybook_bench::run(*args).map_err(Into::into)
        }
        Command::Receipt(args) => receipt::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Archive(args) => archive::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Destroy(args) => destroy::run(args),
        Command::Member(args) => member::run(args),
        Command::Lead(args) => lead::run(args),
        Command::Excuse(args) => excuse::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Renew(args) => renew::run(args),
        Command::Completions(args) => completions::run(args),
    }
}

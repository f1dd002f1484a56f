//! Takes a cluster past a billion entries, with rows narrow enough for one machine's disk.
//! `scripts/benchmark generate billion` runs it.
//!
//! There are a million prescriptions, 00-0000 to 99-9999, and each entry refills one.

mod audit;
mod generate;
mod live;
mod model;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Parser)]
enum Command {
    /// Gives a stopped cluster a past of seven years
    Generate(generate::Arguments),
    /// Refills through SQL, while auditors ask every projection about the past
    Live(live::Arguments),
    /// Prints a prescription's fills as of a position, and where they were written, by the model
    Expect { model: std::path::PathBuf, prescription: String, position: u64 },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Generate(arguments) => generate::run(&arguments),
        Command::Live(arguments) => live::run(&arguments),
        Command::Expect { model, prescription, position } => {
            let rx = model::Rx(prescription.replace('-', "").parse()?);
            let row = model::Model::open(&model)?.row(rx, position);
            println!("{prescription}|{}|{}", row.fills, row.position);
            Ok(())
        }
    }
}

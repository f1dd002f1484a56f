//! Tests that run the real binary: every node a process, on real sockets and disks.

mod archives;
mod backups;
mod busy_rows;
mod commands;
mod cosigning;
mod crashes;
mod evidence;
mod files;
mod first_release;
mod harness;
mod import_orders;
mod import_rules;
mod imports;
mod logins;
mod members;
mod mended;
mod monitoring;
mod output;
mod questions;
mod read_log;
mod revocations;
mod slips;
mod snapshots;
mod stored;
mod times;
mod witnesses;

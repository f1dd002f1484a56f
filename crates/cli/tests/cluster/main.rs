//! Tests that run the real binary: every node a process, on real sockets and disks.

mod backups;
mod commands;
mod crashes;
mod evidence;
mod files;
mod harness;
mod large;
mod members;
mod monitoring;
mod questions;
mod read_log;
mod stored;

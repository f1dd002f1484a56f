//! Backups of a made-up log, in real folders.

mod cut_log;
mod cuts;
mod damage;
mod made;
mod writing;

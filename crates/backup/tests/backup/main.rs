//! Backups of a made-up log, in real folders.

mod damage;
mod made;
mod writing;

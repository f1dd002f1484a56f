//! Tampering of every kind, by a forger who computes all checksums again.

mod blocks;
mod comparison;
mod cuts;
mod forge;
mod logs;
mod receipts;
mod rows;

//! The query engine over a real store, without the layers above it.

mod agreement;
mod cliffs;
mod database;
mod distorted;
mod failures;
mod hidden_rows;
mod limits;
mod nesting;
mod newest;
mod plans;
mod postgres;
mod random;
mod refusals;
mod rewrites;
mod same_rows;
mod select1;
mod shortcuts;
mod spilling;
mod versions;
mod watched_disk;
mod work;

#[global_allocator]
static ALLOCATOR: daybook_memory::Counting<std::alloc::System> =
    daybook_memory::Counting(std::alloc::System);

//! The number by which a process knows what has been lost since the last one: the machine's cache,
//! or only the folder in memory that would have had the [sign](crate::sign).

use crate::Folder;

#[derive(Clone, Copy, Default)]
pub struct Boot {
    machine: u64,
    memory: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restart {
    AfterStop,
    OfProcess,
    OfContainer,
    OfMachine,
}

impl Boot {
    pub fn of(folder: &Folder) -> Self {
        Self { machine: folder.boot, memory: folder.memory_id }
    }

    /// Its high half is the machine's alone. So is the rest, while a node can still go back to 0.5.0.
    pub fn number(self, names_memory: bool) -> u64 {
        self.machine ^ if names_memory { self.memory.into() } else { 0 }
    }

    pub fn since(self, left: u64) -> Restart {
        match left {
            0 => Restart::AfterStop,
            _ if left == self.number(true) || left == self.machine => Restart::OfProcess,
            _ if self.memory != 0 && left >> 32 == self.machine >> 32 => Restart::OfContainer,
            _ => Restart::OfMachine,
        }
    }
}

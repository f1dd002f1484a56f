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

    /// Its high half is the machine's alone.
    pub fn number(self) -> u64 {
        self.machine ^ u64::from(self.memory)
    }

    /// Releases up to 0.5.0 left the machine's number.
    pub fn since(self, left: u64) -> Restart {
        match left {
            0 => Restart::AfterStop,
            _ if left == self.number() || left == self.machine => Restart::OfProcess,
            _ if self.memory != 0 && left >> 32 == self.machine >> 32 => Restart::OfContainer,
            _ => Restart::OfMachine,
        }
    }
}

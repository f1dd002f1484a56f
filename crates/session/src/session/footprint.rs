//! What nearly each of a session's requests touches.

use daybook_memory::Footprint;

use super::Session;

/// With more, most would be fetched in vain.
const FEW_STATEMENTS: usize = 8;

impl Session {
    /// Adds what lies outside the session's own value.
    pub fn add_to(&self, footprint: &mut Footprint) {
        let caller = &**self.caller();
        footprint.add(caller);
        footprint.add(&*caller.is_canceled);
        footprint.add(&*caller.long_work);
        footprint.add(self.settings());
        footprint.add_room(&self.released, 2);
        if self.statements.all().nth(FEW_STATEMENTS).is_none() {
            for statement in self.statements.all() {
                footprint.add(statement);
                footprint.add(&*statement.0);
                footprint.add_room(&statement.0.parameters, 16);
            }
        }
    }
}

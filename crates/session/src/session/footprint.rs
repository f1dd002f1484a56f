//! What nearly each of a session's requests touches.

use daybook_memory::Footprint;

use super::Session;

/// With more, most would be fetched in vain.
const FEW_STATEMENTS: usize = 8;

impl Session {
    /// Adds what lies outside the session's own value: that which every turn touches, and that which
    /// only the running of a request does.
    pub fn add_to(&self, of_turn: &mut Footprint, of_request: &mut Footprint) {
        let caller = &**self.caller();
        of_turn.add(caller);
        of_turn.add(&*caller.is_canceled);
        of_turn.add(&*caller.long_work);
        of_turn.add(self.settings());
        of_request.add_room(&self.released, 2);
        if self.statements.all().nth(FEW_STATEMENTS).is_none() {
            for statement in self.statements.all() {
                of_request.add(statement);
                of_request.add(&*statement.0);
                of_request.add_room(&statement.0.parameters, 16);
            }
        }
    }
}

//! The operator's request for a snapshot.

use daybook_archive::snapshot::{Register, Seen};
use daybook_cluster::Membership;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{Label, Position};
use daybook_projection::{Finish, Projection};
use daybook_snapshots::{LABEL, read_register};
use daybook_store::Reader;

use super::settings;
use crate::survey::Cause;

/// Asks for a snapshot in each archive. Returns the position that they will have, at least.
pub async fn request_snapshot(
    projection: &Projection,
    membership: &Membership,
) -> Result<Position, Cause> {
    let mut attempts = projection.attempts(OWN_WAIT_LIMIT);
    loop {
        let mut txn = attempts.begin_fresh(Position::ORIGIN).await?;
        let places = settings::read(&txn, membership)?.map(|it| it.places).unwrap_or_default();
        if places.is_empty() {
            Err("the cluster has no archive; `daybook archive set` starts one")?;
        }
        for place in places {
            let Seen { mut register, applied, .. } =
                read_register(&txn, membership.cluster(), &place)?;
            register.request(applied);
            txn.put(Register::key(&place), register.encode())?;
        }
        if attempts.finish(&txn, Label { reason: LABEL, ..Label::default() }).await?
            != Finish::RunAgain
        {
            return Ok(txn.position());
        }
    }
}

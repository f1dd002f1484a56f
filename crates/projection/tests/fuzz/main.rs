//! Mangled messages that still decode, fed to running log replicas and projections.
//!
//! TLS keeps damaged bytes from getting this far, so these stand for a member with a bug or bad
//! memory. No node may panic. Unless the liars are the log replicas, to each other, no row may be
//! wrong either: Raft does not survive that.

mod cluster;

use daybook_fuzz::with_seeds;
use daybook_projection::standalone::Route;

use crate::cluster::Cluster;

fn mangling(route: Route, then: impl Fn(&mut Cluster<'_>)) {
    let mut mangled = 0;
    with_seeds(64, |random| {
        let mut cluster = Cluster::new(random);
        cluster.run(200);
        assert!(cluster.commit().get() > 10);
        cluster.mangler.route = Some(route);
        for _ in 0..3 {
            cluster.shake();
            cluster.run(150);
        }
        mangled += cluster.mangler.mangled;
        then(&mut cluster);
    });
    assert!(mangled > 0);
}

#[test]
fn requests_to_the_log_leave_it_sound_and_working() {
    mangling(Route::ToLog, |cluster| {
        cluster.mangler.route = None;
        let before = cluster.commit();
        cluster.shake();
        cluster.run(300);
        assert!(cluster.commit() > before.plus(3));
        cluster.check_rows();
    });
}

#[test]
fn replies_from_the_log_give_no_wrong_row() {
    mangling(Route::FromLog, |cluster| cluster.check_rows());
}

#[test]
fn messages_between_projections_give_no_wrong_row() {
    mangling(Route::BetweenProjections, |cluster| cluster.check_rows());
}

#[test]
fn messages_between_log_replicas_cause_no_panic() {
    mangling(Route::BetweenLogs, |_| {});
}

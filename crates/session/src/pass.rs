//! A login that outlives its connection, for clients that send each request on its own.

use std::net::SocketAddr;
use std::time::Duration;

use daybook_catalog::Role;
use daybook_format::Timestamp;
use daybook_read_log::wall_clock;
use daybook_store::Snapshot;
use daybook_value::{Result, SqlError, SqlState};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::engine::Shared;
use crate::login::{Person, check_serving, has_expired, open, role_in, roles_in_force};
use crate::{Engine, Session};

/// Opens sessions on any projection of the cluster, until it, its token or its role expires, or the
/// role's password or method changes or it loses `LOGIN`. It is as secret as that password. A
/// projection's files are enough to make one, so take none from the network but from a present member.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pass {
    claim: Claim,
    tag: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Claim {
    role: String,
    peer: Option<SocketAddr>,
    expires: Timestamp,
    /// Without one, the claim and its signed bytes are as 0.6.0 has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    person: Option<Person>,
}

impl Claim {
    fn signed_bytes(&self, role: &Role) -> Vec<u8> {
        let signed = ("pass", self, role.id, role.lockouts, &role.sealed_verifier);
        postcard::to_stdvec(&signed).expect("a claim always encodes")
    }
}

impl Pass {
    pub(crate) fn new(
        shared: &Shared,
        role: &Role,
        (peer, person): (Option<SocketAddr>, Option<Person>),
        lifetime: Duration,
    ) -> Self {
        let expires = Timestamp(wall_clock().0 + lifetime.as_micros() as i64);
        let expires = person.as_ref().map_or(expires, |it| it.expires.min(expires));
        let claim = Claim { role: role.name.clone(), peer, expires, person };
        Self { tag: hmac::sign(&shared.secret, &claim.signed_bytes(role)).as_ref().into(), claim }
    }

    /// The person whom a token has proved, if any.
    pub fn person(&self) -> Option<&str> {
        self.claim.person.as_ref().map(|it| &*it.name)
    }

    fn role_in(&self, today: &Snapshot, shared: &Shared) -> Result<Role> {
        let Self { claim, tag } = self;
        let holds = |role: &Role| {
            hmac::verify(&shared.secret, &claim.signed_bytes(role), tag).is_ok()
                && wall_clock() < claim.expires
                && !has_expired(shared, role)
        };
        role_in(shared, today, &claim.role)?.filter(holds).ok_or_else(|| {
            let message = "this login has expired, or its role has changed; log in again";
            SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
        })
    }
}

impl Engine {
    /// Opens a session with these settings. Fails with `28000` if the pass no longer holds.
    pub async fn resume(&self, pass: &Pass, asked: &[(String, String)]) -> Result<Session> {
        check_serving(&self.0)?;
        let today = roles_in_force(&self.0).await?;
        let role = pass.role_in(&today, &self.0)?;
        open(
            self.seat(role.id, &role.name, pass.claim.peer)?,
            &role,
            pass.claim.person.as_ref(),
            asked,
        )
    }

    /// Fails with `28000` if this projection knows that the pass no longer holds. It waits for
    /// nothing, so it is too weak to guard any record.
    pub fn check_pass(&self, pass: &Pass) -> Result<()> {
        match check_serving(&self.0) {
            Ok(()) => pass.role_in(&self.0.projection.view().latest(), &self.0).map(drop),
            Err(_) => Ok(()),
        }
    }
}

//! Logins by an OIDC token: in place of a password, or by SASL's `OAUTHBEARER` (RFC 7628).

use std::time::Duration;

use daybook_identity::{MAX_TOKEN_BYTES, Provider, Refusal};
use daybook_session::Login;
use daybook_value::{SqlError, SqlState};
use serde_json::json;
use tokio::io::AsyncReadExt;
use tokio::sync::SemaphorePermit;

use super::{Secured, read_answer, read_answer_within};
use crate::Fault;
use crate::backend::{Authentication, Messages};
use crate::frontend::Fields;
use crate::input::Input;

const MECHANISM: &str = "OAUTHBEARER";
const SEPARATOR: char = '\x01';
/// A token, and what the protocol puts around it.
const MAX_MESSAGE_BYTES: usize = MAX_TOKEN_BYTES + 1024;
/// Bounds on taking in a message that is too long.
const MOST_DISCARDED: (u64, Duration) = (16 << 20, Duration::from_secs(1));

/// One client's exchange. Its turn ends once the token is here, since a new key means a wait.
pub struct Bearer<'a> {
    pub stream: &'a mut Secured,
    pub input: &'a mut Input,
    pub out: &'a mut Messages,
    pub provider: Option<&'a Provider>,
    pub turn: Option<SemaphorePermit<'a>>,
}

impl Bearer<'_> {
    pub async fn in_place_of_password(mut self, login: Login) -> Result<Login, Fault> {
        let Some(provider) = self.provider else { Err(login.reject(Refusal::NoProvider))? };
        let Some(answer) = self.ask(Authentication::Cleartext).await? else {
            Err(login.reject(Refusal::TooLong))?
        };
        Ok(judge(provider, answer.strip_suffix(&[0]).unwrap_or(&answer), login).await?)
    }

    pub async fn by_sasl(mut self, login: Login) -> Result<Login, Fault> {
        let Some(provider) = self.provider else { Err(login.reject(Refusal::NoProvider))? };
        let Some(answer) = self.ask(Authentication::Offer(&[MECHANISM])).await? else {
            Err(login.reject(Refusal::TooLong))?
        };
        let error = match token_in(&answer) {
            None => Err(login.reject("that is not a first message of OAUTHBEARER"))?,
            // libpq asks so where to get one, and then connects again. That is no failed login.
            Some("") => SqlError::new(
                SqlState::INVALID_AUTHORIZATION_SPECIFICATION,
                format!("user \"{}\" logs in with an OAuth bearer token", login.role()),
            ),
            Some(token) => match judge(provider, token.as_bytes(), login).await {
                Ok(login) => return Ok(login),
                Err(error) => error,
            },
        };
        let (url, scope) = (provider.settings().discovery_url(), provider.settings().scopes());
        let advice =
            json!({ "status": "invalid_token", "openid-configuration": url, "scope": scope });
        self.out.authentication(Authentication::Continue(&advice.to_string()));
        self.out.send(self.stream).await?;
        // The RFC has the client answer that, before it is refused.
        read_answer(self.stream, self.input).await?;
        Err(error.into())
    }

    /// `None` if the answer is too long.
    async fn ask(&mut self, request: Authentication<'_>) -> Result<Option<Vec<u8>>, Fault> {
        self.out.authentication(request);
        self.out.send(self.stream).await?;
        let answer = read_answer_within(self.stream, self.input, MAX_MESSAGE_BYTES).await;
        self.turn = None;
        match answer {
            Ok(fields) => Ok(Some(fields.rest().to_vec())),
            Err(Fault::Fatal(error)) if error.code == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                self.discard_message().await;
                Ok(None)
            }
            Err(other) => Err(other),
        }
    }

    /// To close with unread bytes would reset the connection, and the client might miss the reason.
    async fn discard_message(&mut self) {
        let (most_bytes, most_time) = MOST_DISCARDED;
        let mut rest = self.stream.take(most_bytes.min(self.input.missing_bytes() as u64));
        _ = tokio::time::timeout(most_time, tokio::io::copy(&mut rest, &mut tokio::io::sink()))
            .await;
    }
}

async fn judge(provider: &Provider, token: &[u8], login: Login) -> Result<Login, SqlError> {
    let verdict = provider.judge(token, login.role()).await;
    login.by_token(verdict.map(|subject| (subject.name, subject.expires))).await
}

/// The token in a SASLInitialResponse, which is empty if the client has none yet.
fn token_in(message: &[u8]) -> Option<&str> {
    let mut fields = Fields::new(message);
    fields.text().ok().filter(|&it| it == MECHANISM)?;
    let first = str::from_utf8(fields.sized().ok()??).ok()?;
    // As in PostgreSQL, it may neither bind the channel nor name another identity.
    let pairs = ["n,,\x01", "y,,\x01"].iter().find_map(|header| first.strip_prefix(header))?;
    let pairs = pairs.strip_suffix("\x01\x01")?.split(SEPARATOR);
    let [value] = Vec::from_iter(pairs.filter_map(|pair| pair.strip_prefix("auth=")))[..] else {
        return None;
    };
    match value.split_once(' ') {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Some(token.trim_start()),
        _ => value.is_empty().then_some(""),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_first_message_gives_a_token() {
        for (first, token) in [
            ("n,,\x01auth=Bearer a.b.c\x01\x01", Some("a.b.c")),
            ("y,,\x01host=db\x01auth=bearer  a.b.c\x01\x01", Some("a.b.c")),
            ("n,,\x01auth=\x01\x01", Some("")),
            ("n,a=admin,\x01auth=Bearer a.b.c\x01\x01", None),
            ("p=tls-server-end-point,,\x01auth=Bearer a.b.c\x01\x01", None),
            ("n,,\x01auth=Bearer a\x01auth=Bearer b\x01\x01", None),
            ("n,,\x01auth=Basic a\x01\x01", None),
            ("n,,\x01auth=Bearer a.b.c", None),
            ("", None),
        ] {
            let length = (first.len() as u32).to_be_bytes();
            let message = [b"OAUTHBEARER\0", &length[..], first.as_bytes()].concat();
            assert_eq!(token_in(&message), token, "{first:?}");
        }
    }
}

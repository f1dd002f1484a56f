//! A scenario's connections. They send its own statements, which the model does not follow.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};

use super::connection::{Message, Opening, Response};
use super::step::Role;
use super::{FINISH, Sql};
use crate::profile::Profile;
use crate::witnesses::Witnessing;
use crate::world::World;

pub struct ScriptedLine {
    projection: usize,
    messages: mpsc::UnboundedSender<Message>,
    response: Option<oneshot::Receiver<Response>>,
}

impl Profile {
    pub fn with_scripted_sql(self) -> Self {
        let sql = Sql { turn_gap: Duration::from_micros(10), ..Sql::default() };
        Self { sql: Some(sql), witnessing: Some(Witnessing::usual()), ..self }
    }
}

impl ScriptedLine {
    pub fn open(world: &World, projection: usize, role: Role, wait_limit: Duration) -> Self {
        let (sender, messages) = mpsc::unbounded_channel();
        let opening = Opening { role, wait_limit, prepares: false, messages };
        assert!(world.clients.doors.borrow()[&projection].send(opening).is_ok(), "it is down");
        Self { projection, messages: sender, response: None }
    }

    pub fn send(&mut self, world: &mut World, script: &str) {
        let (texts, (respond, response)) =
            (script.split(';').map(Into::into).collect(), oneshot::channel());
        assert!(self.response.replace(response).is_none(), "its last answer has not been heard");
        _ = self.messages.send(Message { texts, cancel_after: None, respond });
        world.set_alarm(self.projection);
    }

    /// `None` if the connection is lost.
    pub fn hear(&mut self, world: &mut World) -> Option<Response> {
        let (mut response, mut heard) =
            (self.response.take().expect("it has sent something"), None);
        world.run_until(FINISH, |_| {
            heard = heard.take().or_else(|| response.try_recv().ok());
            heard.is_some() || response.is_terminated()
        });
        heard
    }
}

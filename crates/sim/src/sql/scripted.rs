//! A scenario's connections. They send its own statements, which the model does not follow.

use std::time::Duration;

use futures_util::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::driver::{Driver, Style};
use super::link::{End, connect};
use super::replies::Response;
use super::step::Role;
use super::{FINISH, Sql};
use crate::profile::Profile;
use crate::witnesses::Witnessing;
use crate::world::World;

/// More than any scenario's answer has.
const WINDOW_BYTES: usize = 64 << 20;

pub struct ScriptedLine {
    projection: usize,
    end: End,
    driver: Driver,
    is_waiting: bool,
}

impl Profile {
    pub fn with_scripted_sql(self) -> Self {
        let sql = Sql { turn_gap: Duration::from_micros(10), ..Sql::default() };
        Self { sql: Some(sql), witnessing: Some(Witnessing::usual()), ..self }
    }
}

impl ScriptedLine {
    pub fn open(world: &World, projection: usize, role: Role, wait_limit: Duration) -> Self {
        let door = &world.clients.doors.borrow()[&projection];
        assert!(!door.is_closed(), "it is down");
        let end = connect(door, role, wait_limit, WINDOW_BYTES);
        Self { projection, end, driver: Driver::new(Style::Script, false), is_waiting: false }
    }

    pub fn send(&mut self, world: &mut World, script: &str) {
        assert!(!std::mem::replace(&mut self.is_waiting, true), "its last answer is unheard");
        let flight = self.driver.request(&Vec::from_iter(script.split(';').map(Into::into)));
        _ = self.end.write_all(&flight.bytes).now_or_never().expect("a request never waits");
        world.set_alarm(self.projection);
    }

    /// `None` if the connection is lost.
    pub fn hear(&mut self, world: &mut World) -> Option<Response> {
        assert!(std::mem::take(&mut self.is_waiting), "it has sent nothing");
        let (replies, mut heard, mut is_lost) = (&mut self.driver.replies, None, false);
        world.run_until(FINISH, |_| {
            while heard.is_none() && !is_lost {
                let Some(read) = self.end.read_buf(&mut replies.unread).now_or_never() else {
                    return false;
                };
                (heard, is_lost) = (replies.take_response(), !matches!(read, Ok(1..)));
            }
            true
        });
        heard
    }
}

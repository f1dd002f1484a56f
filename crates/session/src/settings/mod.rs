//! A session's settings, and how transactions undo changes to them.

mod known;
mod label;
mod role;
mod size;
mod stamp;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{LoginMethod, ReadLogMode, ReadRate, SearchPath};
use daybook_format::Position;
use daybook_value::{Context, Result, SqlError, SqlState, Text, TimeZone, Timestamp};

use self::known::{KNOWN, Known, PERSON, REASON, REQUEST_ID, Rule};
pub use self::known::{POSITION, READ_ONLY, READ_ONLY_DEFAULT, SERVER_VERSION};
use self::label::Spent;
pub use self::label::Usage;
pub use self::role::{ActingRole, ROLE, Taken};
pub use self::stamp::{Pooling, STAMP, announces_client};

const MAX_CUSTOM_SETTINGS: usize = 1000;
const MAX_SETTING_BYTES: usize = 8192;

/// One state of every setting. Statements keep the one that they began with.
#[derive(Clone, Debug)]
pub struct Settings {
    /// What SHOW gives, in the order of `KNOWN`. Invariant: the fields below agree with it.
    /// The request id and the reason have only their fields, so setting them copies none of this.
    texts: Arc<Vec<Text>>,
    /// The application's own, whose names have a dot.
    custom: Arc<BTreeMap<String, Text>>,
    /// Invariant: the sum of the sizes of those.
    custom_bytes: usize,
    /// The one that `SET ROLE` has taken.
    role: Option<ActingRole>,
    pub zone: TimeZone,
    has_iso_intervals: bool,
    pub search_path: SearchPath,
    pub request_id: Text,
    pub reason: Text,
    /// Invariant: each is `No` unless its setting is empty.
    spent_id: Spent,
    spent_reason: Spent,
    pub person: Text,
    spent_person: Spent,
    /// A token has named the person, for the whole session.
    is_person_proved: bool,
    pub as_of: Option<Position>,
    pub floor: Option<Position>,
    pub wait_limit: Duration,
    /// Zero stands for the server's own limit.
    pub statement_timeout: Duration,
    /// Zero leaves only the wait limit.
    pub lock_timeout: Duration,
    /// How long a lock may keep others waiting.
    pub lock_lease: Duration,
    /// Zero stands for the server's own limit.
    pub idle_timeout: Duration,
    /// `None` follows `is_read_only_by_default`.
    read_only: Option<bool>,
    pub is_read_only_by_default: bool,
    pub shows_notes: bool,
    pub shows_warnings: bool,
    /// pg_dump is known by its `SET synchronize_seqscans TO off`.
    pub is_dumping: bool,
    pub allows_partial_dump: bool,
    /// If not, a statement that a policy would filter is refused.
    pub allows_policies: bool,
}

impl Default for Settings {
    fn default() -> Self {
        let mut settings = Self {
            texts: Arc::new(KNOWN.iter().map(|known| Text::new_static(known.default)).collect()),
            custom: Arc::default(),
            custom_bytes: 0,
            role: None,
            zone: TimeZone::default(),
            has_iso_intervals: false,
            search_path: SearchPath::default(),
            request_id: Text::default(),
            reason: Text::default(),
            spent_id: Spent::No,
            spent_reason: Spent::No,
            person: Text::default(),
            spent_person: Spent::No,
            is_person_proved: false,
            as_of: None,
            floor: None,
            wait_limit: Duration::ZERO,
            statement_timeout: Duration::ZERO,
            lock_timeout: Duration::ZERO,
            lock_lease: Duration::ZERO,
            idle_timeout: Duration::ZERO,
            read_only: None,
            is_read_only_by_default: false,
            shows_notes: true,
            shows_warnings: true,
            is_dumping: false,
            allows_partial_dump: false,
            allows_policies: true,
        };
        for known in KNOWN.iter().filter(|known| matches!(known.rule, Rule::Parsed(_))) {
            settings.set(known.name, known.default).expect("every default is valid");
        }
        settings
    }
}

impl Settings {
    /// What values are read and written with.
    pub fn context(&self, now: Timestamp) -> Context {
        let (zone, sends_iso_intervals) = (self.zone.clone(), self.has_iso_intervals);
        Context { zone, now, names: None, sends_iso_intervals }
    }

    pub fn is_read_only(&self) -> bool {
        self.read_only.unwrap_or(self.is_read_only_by_default)
    }

    /// The setting's name as PostgreSQL spells it, and its value.
    pub fn get<'a>(&'a self, name: &'a str) -> Result<(&'a str, &'a str)> {
        match find(name) {
            Some((_, known)) if known.name == READ_ONLY => {
                Ok((READ_ONLY, if self.is_read_only() { "on" } else { "off" }))
            }
            Some((_, known)) if known.name == REQUEST_ID => Ok((REQUEST_ID, &self.request_id)),
            Some((_, known)) if known.name == REASON => Ok((REASON, &self.reason)),
            Some((place, known)) => Ok((known.name, &self.texts[place])),
            None => match self.custom.get(&name.to_ascii_lowercase()) {
                Some(value) => Ok((name, value)),
                None => Err(unrecognized(name)),
            },
        }
    }

    pub fn names() -> impl Iterator<Item = &'static str> {
        KNOWN.iter().map(|known| known.name)
    }

    /// The settings that clients are told of, where they differ from `before`.
    pub fn reported(&self, before: Option<&Self>) -> impl Iterator<Item = (&'static str, &str)> {
        let is_new = move |place: usize| before.is_none_or(|b| b.texts[place] != self.texts[place]);
        let is_same = before.is_some_and(|before| Arc::ptr_eq(&before.texts, &self.texts));
        (KNOWN[..if is_same { 0 } else { KNOWN.len() }].iter().enumerate())
            .filter(move |(place, known)| known.is_reported && is_new(*place))
            .map(|(place, known)| (known.name, self.texts[place].as_str()))
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        if name.len().max(value.len()) > MAX_SETTING_BYTES {
            let message = format!("a setting may have at most {MAX_SETTING_BYTES} bytes");
            return Err(SqlError::limit(message));
        }
        let Some((place, known)) = find(name) else { return self.set_custom(name, value) };
        let text = known.apply(self, value)?;
        if ![REQUEST_ID, REASON].contains(&known.name) {
            Arc::make_mut(&mut self.texts)[place] = text;
        }
        Ok(())
    }

    /// As [`Settings::set`], with the settings that only `ALTER ROLE` may give.
    pub fn set_for_role(&mut self, name: &str, value: &str) -> Result<()> {
        match name {
            ReadLogMode::SETTING => _ = ReadLogMode::parse(value)?,
            ReadRate::SETTING => _ = ReadRate::parse(value)?,
            LoginMethod::SETTING => _ = LoginMethod::parse(value)?,
            _ => return self.set(name, value),
        }
        self.fix(name, &value.to_ascii_lowercase());
        Ok(())
    }

    /// Call before the session starts, so that every state that it can return to has this person.
    pub fn prove_person(&mut self, name: &str) -> Result<()> {
        self.set(PERSON, name).map(|()| self.is_person_proved = true)
    }

    /// Gives a setting the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Self) -> Result<()> {
        match find(name) {
            Some((_, known)) if known.name == POSITION => known.apply(self, "").map(drop),
            Some((_, known)) if matches!(known.rule, Rule::Fixed) => Ok(()),
            _ => self.set(name, initial.get(name).map_or("", |(_, value)| value)),
        }
    }

    /// Sets what a client cannot.
    pub fn fix(&mut self, name: &str, value: &str) {
        let (place, _) = find(name).expect("only known settings are fixed");
        Arc::make_mut(&mut self.texts)[place] = value.into();
    }

    /// Whether a name in lower case is one that the application may have for itself. A misspelt
    /// `daybook.request_id` must not pass for one.
    pub fn is_custom(name: &str) -> bool {
        !Self::is_daybooks(name) && name.contains('.')
    }

    /// Whether setting it changes nothing of a session but its settings.
    pub fn is_inert(name: &str) -> bool {
        [REQUEST_ID, REASON, PERSON].iter().any(|it| it.eq_ignore_ascii_case(name))
            || Self::is_custom(name)
    }

    pub fn is_daybooks(name: &str) -> bool {
        const PREFIX: &str = "daybook.";
        name.get(..PREFIX.len()).is_some_and(|prefix| prefix.eq_ignore_ascii_case(PREFIX))
    }

    fn set_custom(&mut self, name: &str, value: &str) -> Result<()> {
        let name = name.to_ascii_lowercase();
        if !Self::is_custom(&name) {
            return Err(unrecognized(&name));
        }
        if self.custom.len() >= MAX_CUSTOM_SETTINGS && !self.custom.contains_key(&name) {
            let message = format!("a session may have {MAX_CUSTOM_SETTINGS} settings of its own");
            return Err(SqlError::limit(message));
        }
        self.custom_bytes = self.custom_bytes_with(&name, value);
        Arc::make_mut(&mut self.custom).insert(name, value.into());
        Ok(())
    }

    /// These settings, for a query that starts later. Its limits and its request are today's.
    pub fn continued_under(&self, today: &Self) -> Self {
        Self {
            request_id: today.request_id.clone(),
            reason: today.reason.clone(),
            wait_limit: today.wait_limit,
            statement_timeout: today.statement_timeout,
            ..self.clone()
        }
    }
}

fn find(name: &str) -> Option<(usize, &'static Known)> {
    KNOWN.iter().enumerate().find(|(_, known)| known.name.eq_ignore_ascii_case(name))
}

fn unrecognized(name: &str) -> SqlError {
    let message = format!("unrecognized configuration parameter \"{name}\"");
    SqlError::new(SqlState::UNDEFINED_OBJECT, message)
}

/// The settings in force, and those that each way of ending the transaction would leave.
#[derive(Clone, Debug)]
pub struct Scopes {
    pub current: Arc<Settings>,
    /// `None` while the transaction has changed nothing.
    ends: Option<Ends>,
    pub nesting: Nesting,
}

/// Where the transaction stands among its savepoints.
#[derive(Clone, Copy, Debug, Default)]
pub struct Nesting {
    /// How many are open.
    pub depth: usize,
    /// The depth at which it was made read-only. That ends with the savepoint, however it ends.
    pub read_only_from: Option<usize>,
    /// In a savepoint's copy, the number of the first portal opened after it.
    pub next_portal: u64,
    /// A write that has not been undone was made under the reason.
    pub has_used_reason: bool,
}

#[derive(Clone, Debug)]
struct Ends {
    committed: Arc<Settings>,
    rolled_back: Arc<Settings>,
    has_local: bool,
}

impl Scopes {
    pub fn new(current: Arc<Settings>) -> Self {
        Self { current, ends: None, nesting: Nesting::default() }
    }

    /// Whether no transaction has changed them and has yet to end.
    pub fn are_settled(&self) -> bool {
        self.ends.is_none()
    }

    /// Whether the client has asked for a change that ends with the transaction.
    pub fn has_local(&self) -> bool {
        self.ends.as_ref().is_some_and(|ends| ends.has_local)
    }

    fn ends(&mut self) -> &mut Ends {
        let now = || Arc::clone(&self.current);
        self.ends.get_or_insert_with(|| Ends {
            committed: now(),
            rolled_back: now(),
            has_local: false,
        })
    }

    /// A local change ends with the transaction, however that ends. No change moves the mode of
    /// the transaction under way.
    pub fn change(
        &mut self,
        is_local: bool,
        change: impl Fn(&mut Settings) -> Result<()>,
    ) -> Result<()> {
        let (before, mut changed) = (Arc::clone(&self.current), Settings::clone(&self.current));
        change(&mut changed)?;
        let (changed, ends) = (Arc::new(changed), self.ends());
        if is_local {
            ends.has_local = true;
        } else if Arc::ptr_eq(&ends.committed, &before) {
            ends.committed = Arc::clone(&changed);
        } else {
            change(Arc::make_mut(&mut ends.committed))?;
        }
        self.current = changed;
        self.keep_mode(before.is_read_only());
        Ok(())
    }

    /// Gives the transaction the mode that its client asks for.
    pub fn set_mode(&mut self, is_read_only: bool) {
        self.ends().has_local = true;
        self.keep_mode(is_read_only);
    }

    pub fn keep_mode(&mut self, is_read_only: bool) {
        if self.current.is_read_only() != is_read_only {
            self.ends();
            Arc::make_mut(&mut self.current).read_only = Some(is_read_only);
        }
    }

    pub fn commit(&mut self) {
        self.nesting = Nesting::default();
        if let Some(ends) = self.ends.take() {
            self.current = ends.committed;
        }
    }

    pub fn roll_back(&mut self) {
        self.nesting = Nesting::default();
        if let Some(ends) = self.ends.take() {
            self.current = ends.rolled_back;
        }
    }
}

//! One member's live view of the cluster: who it is, and whom it may talk to.

use std::path::Path;
use std::sync::Arc;

use daybook_format::{ClusterId, ClusterVersion};
use daybook_lock::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;

use crate::revoked::Revoked;
use crate::{ClusterError, Config, Credentials, Home, KeyFile, Peer, Roster, tls};

pub struct Membership {
    home: Home,
    me: Peer,
    /// As it was at the start. Its roster may since have been replaced.
    config: Config,
    roster: watch::Sender<Arc<Roster>>,
    /// Lists that were refused or replaced, and revoke keys that `roster` does not. A change wakes
    /// whoever watches `roster`.
    rivals: Mutex<Vec<Roster>>,
    revoked: Revoked,
    credentials: watch::Sender<Arc<Credentials>>,
    /// The newest that this node knows the log to have switched on.
    version: watch::Sender<ClusterVersion>,
    /// Held while a file and its copy in memory change together.
    changing: Mutex<Folder>,
}

#[derive(Default)]
struct Folder {
    /// It lacks a list that is in force.
    is_behind: bool,
}

impl Membership {
    pub fn load(home: &Home, me: Peer) -> Result<Arc<Self>, ClusterError> {
        Self::load_with(home, me, &home.data_folder(me))
    }

    /// The same, for a node whose data folder may be elsewhere.
    pub fn load_with(home: &Home, me: Peer, data: &Path) -> Result<Arc<Self>, ClusterError> {
        let config = home.config()?;
        let mut revoked = Revoked::default();
        if me != Peer::Operator {
            revoked = Revoked::find(home, data)?;
            home.adopt_new_keys(config.member(me)?)?;
            home.sync_files_of(me);
        }
        let credentials = Credentials::new(home, me, home.key_text(me, KeyFile::Certificate)?)?;
        let membership = Self {
            home: home.clone(),
            me,
            roster: watch::Sender::new(Arc::new(config.roster.clone())),
            rivals: Mutex::default(),
            revoked,
            config,
            credentials: watch::Sender::new(Arc::new(credentials)),
            version: watch::Sender::new(ClusterVersion::OLDEST),
            changing: Mutex::default(),
        };
        for list in membership.revoked.lists() {
            if membership.is_news(&list) {
                // A rival is an error here, and its revocations count all the same.
                _ = membership.hear(list);
            }
        }
        membership.vouch(me, &membership.credentials().certificate)?;
        if me != Peer::Operator {
            membership.keep_revocations(&mut membership.changing.lock(), &membership.roster());
        }
        Ok(Arc::new(membership))
    }

    pub fn me(&self) -> Peer {
        self.me
    }

    pub fn home(&self) -> &Home {
        &self.home
    }

    pub fn cluster(&self) -> ClusterId {
        self.config.cluster
    }

    /// The configuration that this process started with. [`Self::roster`] has today's members.
    pub fn first_config(&self) -> &Config {
        &self.config
    }

    pub fn roster(&self) -> Arc<Roster> {
        self.roster.borrow().clone()
    }

    pub fn watch_roster(&self) -> watch::Receiver<Arc<Roster>> {
        self.roster.subscribe()
    }

    /// Other lists whose revocations are in force here too.
    pub fn rivals(&self) -> Vec<Roster> {
        self.rivals.lock().clone()
    }

    /// Whether [`Self::hear`] may have anything to do.
    pub(crate) fn is_news(&self, roster: &Roster) -> bool {
        let today = self.roster();
        (roster.generation > today.generation || !today.revokes_all_of(roster))
            && !self.rivals.lock().contains(roster)
    }

    /// Takes a roster that is in force on a peer. If it is a rival, only its revocations count.
    pub fn hear(&self, roster: Roster) -> Result<(), ClusterError> {
        let outcome = self.adopt(roster.clone());
        let mut folder = self.changing.lock();
        if matches!(self.check_roster(&roster), Err(ClusterError::OtherRoster(_)))
            && !self.roster().revokes_all_of(&roster)
            && self.is_news(&roster)
        {
            self.rivals.lock().push(roster);
            if let Err(error) = self.save(&mut folder, &self.roster()) {
                tracing::warn!(%error, "cannot save the lists of members yet");
            }
            self.roster.send_modify(|_| {});
        }
        outcome
    }

    pub fn version(&self) -> ClusterVersion {
        *self.version.borrow()
    }

    pub fn watch_version(&self) -> watch::Receiver<ClusterVersion> {
        self.version.subscribe()
    }

    /// Takes up a version that has committed. One beyond this build is left for the handshake.
    pub fn learn_version(&self, committed: ClusterVersion) {
        let is_news = |known| known < committed && committed <= ClusterVersion::NEWEST;
        self.version
            .send_if_modified(|known| is_news(*known).then(|| *known = committed).is_some());
    }

    pub fn credentials(&self) -> Arc<Credentials> {
        self.credentials.borrow().clone()
    }

    pub fn watch_credentials(&self) -> watch::Receiver<Arc<Credentials>> {
        self.credentials.subscribe()
    }

    /// Checks that a certificate, already known to be the authority's, is `peer`'s today.
    pub fn vouch(&self, peer: Peer, certificate: &CertificateDer<'_>) -> Result<(), ClusterError> {
        let key = tls::key_of(certificate, self.cluster(), peer);
        let key = key.ok_or(ClusterError::WrongName(peer))?;
        // While this is held, no revocation moves between the roster and its rivals.
        let roster = self.roster.borrow();
        let is_revoked = self.revoked.has(self.config.cluster, &key)
            || self.rivals.lock().iter().any(|rival| rival.revokes(&key));
        match roster.member(peer) {
            _ if peer == Peer::Operator => Ok(()),
            None => Err(ClusterError::NotMember(peer)),
            Some(member) if member.tls_key == key && !is_revoked => Ok(()),
            Some(_) => Err(ClusterError::Revoked(peer)),
        }
    }

    /// Whether a roster is newer than today's, and revokes this member's key.
    pub fn is_dismissed_by(&self, roster: &Roster) -> bool {
        let key = tls::key_of(&self.credentials().certificate, self.cluster(), self.me);
        roster.generation > self.roster().generation
            && roster.member(self.me).map(|member| &member.tls_key) != key.as_ref()
    }

    /// Refuses a roster that [`Self::adopt`] would.
    pub fn check_roster(&self, roster: &Roster) -> Result<(), ClusterError> {
        let today = self.roster();
        if today.follows(roster) {
            Ok(())
        } else if !roster.is_sealed_by(self.cluster(), self.config.operator_key) {
            Err(ClusterError::Unsigned)
        } else if roster.generation <= today.generation || roster.revives_from(&today) {
            Err(ClusterError::OtherRoster(today.generation))
        } else {
            Ok(())
        }
    }

    /// Takes up a roster from the network if it is newer. Success means that it, or one made from
    /// it, is in force and saved. It takes effect even if saving fails, because a full disk must
    /// not keep a revoked key alive. [`Self::reload`] then tries again.
    pub fn adopt(&self, roster: Roster) -> Result<(), ClusterError> {
        let mut folder = self.changing.lock();
        self.check_roster(&roster)?;
        let today = self.roster();
        let is_newer = roster.generation > today.generation;
        let newest = if is_newer { &roster } else { &*today };
        // Saved first: a node that the roster dismisses exits as soon as it is published.
        let saving = self.save(&mut folder, newest);
        if is_newer {
            self.publish(roster);
        }
        saving
    }

    /// Saves `newest`, and every revocation. Success means only the first.
    fn save(&self, folder: &mut Folder, newest: &Roster) -> Result<(), ClusterError> {
        let saving = self.home.config().and_then(|saved| match saved.roster.generation {
            _ if saved.roster.follows(newest) => Ok(()),
            other if other >= newest.generation => Err(ClusterError::OtherRoster(other)),
            _ => self.home.save_config(&Config { roster: newest.clone(), ..saved }),
        });
        let is_kept = self.keep_revocations(folder, newest);
        folder.is_behind =
            !is_kept || !matches!(saving, Ok(()) | Err(ClusterError::OtherRoster(_)));
        saving
    }

    /// Saves those of `newest` and of the lists in force, and returns whether it could.
    fn keep_revocations(&self, folder: &mut Folder, newest: &Roster) -> bool {
        let (today, rivals) = (self.roster(), self.rivals());
        let lists: Vec<_> = [newest, &today].into_iter().chain(&rivals).collect();
        let keeping = self.revoked.save(&self.home, &self.config, &lists);
        if let Some(error) = keeping.as_ref().err().filter(|_| !folder.is_behind) {
            tracing::warn!(%error, "cannot save a revocation yet");
        }
        folder.is_behind |= keeping.is_err();
        keeping.is_ok()
    }

    /// Checks a renewed certificate, saves it, and uses it for new connections.
    pub fn install_certificate(&self, pem: String) -> Result<(), ClusterError> {
        let _changing = self.changing.lock();
        let credentials = self.check_certificate(pem)?;
        self.home.save_key(self.me, KeyFile::Certificate, &credentials.pem)?;
        self.credentials.send_replace(credentials);
        Ok(())
    }

    /// Takes up a newer roster or another certificate that someone has put in the folder, and saves
    /// what could not be saved before.
    pub fn reload(&self) -> Result<(), ClusterError> {
        let mut folder = self.changing.lock();
        let saved = self.home.config()?;
        if saved.cluster == self.cluster() && saved.roster.generation > self.roster().generation {
            self.keep_revocations(&mut folder, &saved.roster);
            self.publish(saved.roster);
        }
        let saving = match folder.is_behind && saved.cluster == self.cluster() {
            true => self.save(&mut folder, &self.roster()),
            false => Ok(()),
        };
        let pem = self.home.key_text(self.me, KeyFile::Certificate)?;
        if pem != self.credentials().pem {
            self.credentials.send_replace(self.check_certificate(pem)?);
        }
        saving
    }

    fn check_certificate(&self, pem: String) -> Result<Arc<Credentials>, ClusterError> {
        let credentials = Credentials::new(&self.home, self.me, pem)?;
        self.vouch(self.me, &credentials.certificate)?;
        if credentials.key != self.credentials().key {
            // The key is that of this process's successor.
            return Err(ClusterError::Revoked(self.me));
        }
        tracing::info!("using a renewed certificate");
        Ok(Arc::new(credentials))
    }

    /// Whatever today's list revokes stays revoked, with no moment between.
    fn publish(&self, roster: Roster) {
        tracing::info!(generation = roster.generation, "the members have changed");
        let (today, roster) = (self.roster(), Arc::new(roster));
        if !roster.revokes_all_of(&today) {
            self.rivals.lock().push(Roster::clone(&today));
        }
        self.roster.send_replace(roster.clone());
        self.rivals.lock().retain(|rival| !roster.revokes_all_of(rival));
    }
}

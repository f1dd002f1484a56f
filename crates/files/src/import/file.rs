//! Loads a checked CSV file, part by part, passing over those that an earlier run loaded.

use daybook_value::quote_identifier;
use tokio::sync::mpsc;

use super::conditions::Condition;
use super::error::ImportError;
use super::name::{Claim, Name};
use super::options::Options;
use super::parts::{Checked, Converter, END, Part, Stamp, digest};
use super::plan::Plan;
use super::rules::{Rules, State};
use super::series::{Series, Standing, Unnamed};
use super::server::{Piece, Receipt, Server, Shipment, Slot, Vacancy};
use super::shape::Shape;
use super::{Event, Loaded, Stage, Watcher};

/// `shape` has the file's columns.
pub async fn load(
    mut server: Server,
    shape: &Shape,
    Plan { converter, mut checked }: Plan,
    watcher: &Watcher,
    loaded: &mut Loaded,
) -> Result<(), ImportError> {
    let (mut next, count) = (checked.first.take().map(Ok), checked.stamps.len());
    let options = converter.source.options.clone();
    let values = digest(checked.stamps.iter().map(|it| it.values.as_bytes()));
    let mut rules = Rules::new(&options, vec![checked.bytes.clone(), values]);
    let route = Route::find(&mut server, shape, &options, &checked, &mut rules).await?;
    let mut loader = Loader { server, shape, rules, route, first: None, has_begun: false };
    let (mut stamps, mut is_ended) = (checked.stamps.iter().enumerate(), false);
    let mut rest = (count > 1).then(|| read_ahead(converter));
    while let Some(part) = next.transpose()? {
        let expected = stamps.next().filter(|(_, stamp)| **stamp == part.stamp);
        let (number, _) = expected.ok_or(ImportError::Changed)?;
        if is_ended {
            return Err(ImportError::Longer(part.first_line()));
        }
        let (receipt, is_earlier) = loader.load(&part, number, number + 1 == count).await?;
        let rows = part.lines.len() as u64;
        loaded.rows += rows;
        loaded.earlier_rows += if is_earlier { rows } else { 0 };
        (loaded.last_line, loaded.position) = (part.last_line(), Some(receipt.position));
        is_ended = Stamp::read(&receipt.digest).is_last;
        loader.first.get_or_insert(receipt);
        watcher(Event::Progress { stage: Stage::Loading, bytes: part.offset });
        next = match &mut rest {
            Some(rest) => rest.recv().await,
            None => None,
        };
    }
    if stamps.next().is_some() {
        return Err(ImportError::Changed);
    }
    loader.finish(count, is_ended).await
}

/// What leads a later run to this one's parts.
enum Route<'a> {
    Named(Name<'a>, Claim),
    Unnamed(Unnamed<'a>, Series),
}

impl<'a> Route<'a> {
    async fn find(
        server: &mut Server,
        shape: &'a Shape,
        options: &'a Options,
        file: &'a Checked,
        rules: &mut Rules,
    ) -> Result<Self, ImportError> {
        let Some(text) = &options.append else {
            let unnamed = Unnamed { shape, label: options.label(), file };
            let series = unnamed.find(server).await?;
            rules.is_known = series.is_known;
            return Ok(Self::Unnamed(unnamed, series));
        };
        let name = Name { text, target: &shape.id };
        if let Some(claim) = name.find(server).await? {
            return Ok(Self::Named(name, claim));
        }
        for label in options.labels() {
            match (Unnamed { shape, label, file }).standing(server).await? {
                Standing::Continues(series) => {
                    return Ok(Self::Named(name, Claim { series, seed: String::new() }));
                }
                Standing::Known => rules.is_known |= label == options.label(),
                Standing::Departs => rules.departs = true,
                Standing::New => {}
            }
        }
        let claim = name.own();
        Ok(Self::Named(name, claim))
    }

    fn series(&self) -> &str {
        match self {
            Self::Named(_, claim) => &claim.series,
            Self::Unnamed(_, series) => &series.name,
        }
    }
}

struct Loader<'a> {
    server: Server,
    shape: &'a Shape,
    rules: Rules,
    route: Route<'a>,
    /// The load's first part, once that is in the table.
    first: Option<Receipt>,
    /// This run has recorded its route.
    has_begun: bool,
}

impl Loader<'_> {
    /// Also says whether another run loaded it.
    async fn load(
        &mut self,
        part: &Part,
        number: usize,
        is_last: bool,
    ) -> Result<(Receipt, bool), ImportError> {
        loop {
            match self.server.slot(self.route.series(), number).await? {
                Slot::Taken(receipt) => return self.pass(part, receipt).await.map(|it| (it, true)),
                Slot::Free(vacancy) => {
                    let sent = self.send(&vacancy, part, is_last).await;
                    if let Some(receipt) = self.server.unless_overtaken(&vacancy, sent).await? {
                        return Ok((receipt, false));
                    }
                }
            }
        }
    }

    async fn pass(&mut self, part: &Part, receipt: Receipt) -> Result<Receipt, ImportError> {
        if receipt.digest == END {
            return Err(ImportError::Longer(part.first_line()));
        }
        if !Stamp::read(&receipt.digest).has_rows_of(&part.stamp) {
            return Err(ImportError::Differs { first: part.first_line(), last: part.last_line() });
        }
        if self.first.is_none() {
            self.server.check(&Condition::Stands(&receipt, &self.shape.table)).await?;
        }
        Ok(receipt)
    }

    async fn begin(&mut self) -> Result<(), ImportError> {
        if std::mem::replace(&mut self.has_begun, true) {
            return Ok(());
        }
        match &self.route {
            Route::Named(name, claim) => {
                name.claim(&mut self.server, claim, &self.shape.table).await
            }
            Route::Unnamed(file, series) => file.note(&mut self.server, series).await,
        }
    }

    async fn send(
        &mut self,
        vacancy: &Vacancy,
        part: &Part,
        is_last: bool,
    ) -> Result<Receipt, ImportError> {
        let (table, digest) = (self.shape.table.as_str(), &part.stamp.text(is_last));
        if self.first.is_none() {
            // Asked here too, so that a refused file leaves no trace.
            self.server.check(&Condition::Admitted(&self.rules, table)).await?;
            let state = if is_last { State::Whole } else { State::Open };
            self.rules.note(&mut self.server, table, (&vacancy.place, digest), state).await?;
        }
        self.begin().await?;
        let names: Vec<_> = self.shape.columns.iter().map(|c| quote_identifier(&c.name)).collect();
        let (quoted, names) = (crate::table_in_sql(table), names.join(", "));
        let sql = format!("COPY {quoted} ({names}) FROM STDIN (FORMAT binary)");
        let pieces = vec![Piece { sql, data: Some(part.data.clone()), line: None }];
        let rule = match &self.first {
            Some(first) => Condition::Stands(first, table),
            None => Condition::Admitted(&self.rules, table),
        };
        let (conditions, lines) = (&[Condition::Shape(self.shape), rule], &part.lines);
        self.server.load(&Shipment { vacancy, digest, conditions, pieces, lines }).await
    }

    /// A stopped file that has lost its other lines ends with a part of no rows.
    async fn finish(&mut self, count: usize, is_ended: bool) -> Result<(), ImportError> {
        let table = &self.shape.table;
        if let Route::Unnamed(..) = self.route
            && count == 0
        {
            return Ok(());
        }
        if !is_ended {
            let end = self.server.receipt(self.route.series(), count).await?;
            if end.is_some_and(|it| it.digest != END) {
                return Err(ImportError::Shorter);
            }
            self.begin().await?;
            if self.server.put((self.route.series(), count), END, table, &[]).await?.digest != END {
                return Err(ImportError::Shorter);
            }
        }
        match &self.first {
            Some(first) => self.rules.note_whole(&mut self.server, table, first).await,
            None => Ok(()),
        }
    }
}

/// Converts the parts after the first on a thread, while earlier ones are being loaded.
fn read_ahead(converter: Converter) -> mpsc::Receiver<Result<Part, ImportError>> {
    let (sender, receiver) = mpsc::channel(1);
    std::thread::spawn(move || {
        let mut is_first = true;
        // The error is `None` if the receiver has gone.
        let ended = converter.convert(
            None,
            |_, _| Ok(()),
            |part| match std::mem::take(&mut is_first) {
                true => Ok(()),
                false => sender.blocking_send(Ok(part)).map_err(|_| None),
            },
        );
        if let Err(Some(error)) = ended {
            _ = sender.blocking_send(Err(error));
        }
    });
    receiver
}

//! A projection's store, as snapshots need it: to publish from, and to compare with.

use std::sync::Arc;

use bytes::Bytes;
use daybook_archive::snapshot::{self, Manifest, Mounted, Rows, Verdict};
use daybook_archive::{ArchiveError, Keyring, Objects};
use daybook_format::Tip;
use daybook_store::{Chunk, Export, FileId, Progress, Store, StoreError, Vetting, VettingError};

use crate::Stock;

pub struct OwnRows<O> {
    pub store: Store,
    /// Opens the archive, for one comparison.
    pub open: Box<dyn Fn() -> Result<O, ArchiveError>>,
    pub keys: Keyring,
    pub stock: Stock,
}

pub struct Exported(Export, Vec<(FileId, u64)>, Stock);

impl snapshot::Export for Exported {
    fn tip(&self) -> Tip {
        self.0.tip()
    }

    /// It is asked for once, as publishing begins.
    fn layout(&self) -> Bytes {
        self.2.add(&self.0);
        self.0.manifest()
    }

    fn files(&self) -> Vec<(String, u64)> {
        self.1.iter().map(|(id, bytes)| (id.to_string(), *bytes)).collect()
    }

    fn read(&self, file: usize, offset: u64, length: u32) -> Result<Bytes, ArchiveError> {
        let read = self.0.read(Chunk { file: self.1[file].0, offset, length });
        read.map_err(ArchiveError::failed("read", "its own store"))
    }
}

pub struct Comparison<O> {
    mounted: Mounted<O>,
    vetting: Result<Vetting, Option<VettingError>>,
}

impl<O: Objects + Send + Sync + 'static> Rows for OwnRows<O> {
    type Export = Exported;
    type Comparison = Comparison<O>;

    fn export(&self) -> Exported {
        let export = self.store.export();
        let files = export.files().collect();
        Exported(export, files, self.stock.clone())
    }

    fn compare(
        &self,
        snapshot: &Manifest,
        base: Option<&Manifest>,
    ) -> Result<Comparison<O>, ArchiveError> {
        let mounted = Mounted::new((self.open)()?, self.keys.clone(), snapshot.clone());
        let (disk, base) = (Arc::new(mounted.clone()), base.map(|it| &it.layout[..]));
        let vetting = Vetting::new(disk, (&snapshot.layout, snapshot.tip), base, self.store.view());
        // Each run is read in order, and its index beside it.
        mounted.keep(2 + 2 * vetting.as_ref().map_or(0, Vetting::runs));
        Ok(Comparison { mounted, vetting: vetting.map_err(Some) })
    }

    async fn step(&self, comparison: &mut Comparison<O>) -> Result<Option<Verdict>, ArchiveError> {
        let outcome = match &mut comparison.vetting {
            Ok(vetting) => vetting.step(),
            Err(error) => Err(error.take().expect("it is not called again")),
        };
        // The store may have taken a failed read for damage.
        comparison.mounted.take_failure().map_or(Ok(()), Err)?;
        match outcome {
            Ok(progress) => Ok((progress == Progress::Idle).then_some(Verdict::Same)),
            Err(VettingError::Own(StoreError::BeforeHorizon { .. })) => Ok(Some(Verdict::Expired)),
            Err(VettingError::Own(error)) => {
                Err(ArchiveError::failed("read", "its own store")(error))
            }
            Err(fault) => Ok(Some(Verdict::Unsound(fault.to_string()))),
        }
    }
}

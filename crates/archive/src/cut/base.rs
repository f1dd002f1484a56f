//! A base's pieces in an archive, each compressed and encrypted by itself.
//!
//! A name has the base's hash and the piece's number, so it stands for one content. A write that
//! arrives late, or one for a cut that was never made, can spoil nothing. No sweep deletes them.

use bytes::Bytes;
use daybook_format::Hash;
use daybook_format::protocol::cut::{BaseIndex, Cut};

use crate::file::{self, File, Kind};
use crate::keys::Lock;
use crate::stored::{COMPRESSION_LEVEL, decompress};
use crate::{ArchiveError, Damage, Keyring, Log, Objects, Writer, objects};

const PREFIX: &str = "base/";
/// A piece ends with one version, which is no larger than an entry. An index this large lists 32 TiB.
const MAX_PIECE_BYTES: usize = 256 << 20;

fn piece_name(cut: &Cut, number: u64) -> String {
    format!("{PREFIX}{:020}-{}-{number:010}", cut.position().get(), cut.base)
}

pub(super) fn is_piece_name(name: &str) -> bool {
    let fields = name.strip_prefix(PREFIX).unwrap_or_default().split('-');
    fields.clone().map(str::len).eq([20, 64, 10])
        && fields.flat_map(str::bytes).all(|it| it.is_ascii_hexdigit())
}

/// What a piece's cipher is bound to, so that none passes for another.
fn purpose(cut: &Cut, number: u64) -> Hash {
    Hash::leaf(piece_name(cut, number).as_bytes())
}

fn seal(keys: &Keyring, cut: &Cut, number: u64, piece: &[u8]) -> Result<Bytes, ArchiveError> {
    let mut body = zstd::bulk::compress(piece, COMPRESSION_LEVEL).expect("there is room");
    let purpose = purpose(cut, number).0;
    let (lock, cipher) =
        keys.lock([&purpose[..], &body].into_iter()).ok_or(ArchiveError::Keyless)?;
    cipher.encrypt(0, &purpose, &mut body);
    Ok(file::encode(Kind::BasePiece, &(lock, body.len()), &[body]))
}

fn open(keys: &Keyring, cut: &Cut, number: u64, file: &File) -> Result<Vec<u8>, ArchiveError> {
    let ((lock, length), padded): ((Lock, usize), _) = file.decode(Kind::BasePiece)?;
    let no_key = || ArchiveError::NoKey { file: file.name.clone(), key: lock.key };
    let cipher = keys.unlock(&lock).ok_or_else(no_key)?;
    let packed = padded.get(..length).and_then(|it| cipher.decrypt(0, &purpose(cut, number).0, it));
    let piece =
        packed.and_then(|it| decompress(&mut Default::default(), &it, &mut { MAX_PIECE_BYTES }));
    piece.ok_or_else(|| Damage::Altered.of(&file.name))
}

/// A piece and its file. The archive's key vouches for it, and so must `index` if it is given.
pub(crate) async fn read_piece(
    (objects, keys): (&impl Objects, &Keyring),
    (cut, index): (&Cut, Option<&BaseIndex>),
    number: u64,
) -> Result<(Vec<u8>, File), ArchiveError> {
    let decode = |file: File| {
        let piece = open(keys, cut, number, &file)?;
        match index.is_none_or(|it| it.has(number, &piece)) {
            true => Ok((piece, file)),
            false => Err(Damage::Altered.of(file.name)),
        }
    };
    objects::read(objects, &piece_name(cut, number), decode).await
}

pub(crate) async fn read_index(
    place: (&impl Objects, &Keyring),
    cut: &Cut,
) -> Result<(BaseIndex, File), ArchiveError> {
    let (bytes, file) = read_piece(place, (cut, None), BaseIndex::NUMBER).await?;
    let index = BaseIndex::open(cut, &bytes).map_err(|_| Damage::Altered.of(&file.name))?;
    Ok((index, file))
}

/// What making sure of one piece has found.
pub struct Ensured {
    pub file_bytes: u64,
    /// Its file's name and what was wrong with it, if it had to be written.
    pub mended: Option<(String, Damage)>,
}

/// One base in a writer's archive. It may not all be there yet.
pub struct StoredBase<'w, O, L> {
    writer: &'w Writer<'w, O, L>,
    cut: Cut,
    index: BaseIndex,
}

impl<'w, O: Objects, L: Log> StoredBase<'w, O, L> {
    /// Begins a new base by storing its index. [`Self::put`] each of the other pieces next.
    pub async fn create(
        writer: &'w Writer<'w, O, L>,
        index: BaseIndex,
    ) -> Result<Self, ArchiveError> {
        let base = Self { writer, cut: index.cut(), index };
        base.put(BaseIndex::NUMBER, &base.index.encode()).await.map(|()| base)
    }

    /// The base of a cut. If its index is not in the archive, that is copied from the log.
    pub async fn open(
        writer: &'w Writer<'w, O, L>,
        cut: Cut,
    ) -> Result<(Self, Ensured), ArchiveError> {
        let index = match read_index((writer.objects, writer.keys), &cut).await {
            Ok((index, _)) => index,
            Err(error) if error.is_loss() => {
                let bytes = writer.log.base_piece(&cut, BaseIndex::NUMBER).await;
                let bytes = bytes.map_err(|cause| unmended(error, cause.into()))?;
                BaseIndex::open(&cut, &bytes)
                    .map_err(|_| ArchiveError::OtherBase(cut.position()))?
            }
            Err(error) => return Err(error),
        };
        let base = Self { writer, cut, index };
        let ensured = base.mend(BaseIndex::NUMBER).await?;
        Ok((base, ensured))
    }

    pub fn cut(&self) -> Cut {
        self.cut
    }

    pub fn index(&self) -> &BaseIndex {
        &self.index
    }

    async fn read(&self, number: u64) -> Result<File, ArchiveError> {
        let (place, base) =
            ((self.writer.objects, self.writer.keys), (&self.cut, Some(&self.index)));
        Ok(read_piece(place, base, number).await?.1)
    }

    /// Stores a piece that the index lists, unless it is there, and reads it back.
    pub async fn put(&self, number: u64, piece: &[u8]) -> Result<(), ArchiveError> {
        if !self.index.has(number, piece) {
            return Err(ArchiveError::OtherBase(self.cut.position()));
        }
        let (writer, name) = (self.writer, piece_name(&self.cut, number));
        let bytes = seal(writer.keys, &self.cut, number, piece)?;
        let decode = |file: File| {
            let is_same = open(writer.keys, &self.cut, number, &file)? == piece;
            is_same.then_some(file.is_decayed).ok_or_else(|| Damage::Altered.of(file.name))
        };
        match objects::store(writer.objects, &name, &bytes, decode).await {
            Ok(false) => Ok(()),
            Err(error) if !error.is_loss() => Err(error),
            _ => writer.replace(&name, &bytes).await,
        }
    }

    /// Copies a piece from the log. Returns its size.
    async fn copy(&self, number: u64) -> Result<u64, ArchiveError> {
        let piece = match number {
            BaseIndex::NUMBER => self.index.encode(),
            _ => self.writer.log.base_piece(&self.cut, number).await?,
        };
        self.put(number, &piece).await.map(|()| piece.len() as u64)
    }

    /// Copies whatever it lacks. One answer that a piece is missing is enough, since a needless copy
    /// does no harm.
    pub(super) async fn fill(&self) -> Result<(), ArchiveError> {
        for number in self.index.numbers() {
            match self.writer.objects.get_range(&piece_name(&self.cut, number), 0..1).await {
                Ok(None) => _ = self.copy(number).await?,
                _ => _ = self.mend(number).await?,
            }
        }
        Ok(())
    }

    /// Reads a piece. If it has decayed it is written again, and if it is lost it is copied from the log.
    pub async fn mend(&self, number: u64) -> Result<Ensured, ArchiveError> {
        match self.read(number).await {
            Ok(File { name, bytes, is_decayed }) => {
                if is_decayed {
                    self.writer.replace(&name, &bytes).await?;
                }
                let mended = is_decayed.then_some((name, Damage::Decayed));
                Ok(Ensured { file_bytes: bytes.len() as u64, mended })
            }
            Err(ref error @ ArchiveError::Damaged { damage, ref file }) if error.is_loss() => {
                let file_bytes =
                    self.copy(number).await.map_err(|cause| unmended(damage.of(file), cause))?;
                Ok(Ensured { file_bytes, mended: Some((file.clone(), damage)) })
            }
            Err(error) => Err(error),
        }
    }
}

fn unmended(loss: ArchiveError, cause: ArchiveError) -> ArchiveError {
    match loss {
        ArchiveError::Damaged { file, damage } => {
            ArchiveError::Unmended { file, damage, cause: cause.into() }
        }
        other => other,
    }
}

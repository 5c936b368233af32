//! Immutable files with random names.
//!
//! A blob ID is a random UUID, then a hash of the bucket's name. zonemeta stores any location that a writer passes, so only
//! this keeps one bucket's records from reading or releasing another's bytes.
//!
//! | Path | Content |
//! |---|---|
//! | `volume-id` | The random `volume_id` of every location in this directory |
//! | `blobs/<blob_id>` | The bytes of one object or part |
//! | `released/<blob_id>/<start>-<end>` | Empty. Names a collected range of a blob whose other bytes may be in use |
//! | `buckets/<name>` | Empty. Names a bucket for the collector, because `list_buckets` omits deleted ones |

use std::io::{self, ErrorKind, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use s3s::crypto::{Checksum, Sha256};
use tokio::fs::{self, File};
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};
use tokio_util::io::ReaderStream;
use uuid::Uuid;
use zonemeta_protocol::Location;
use zonemeta_protocol::limits::{MAX_INTEGER, validate_bucket_name};

const READ_BUFFER_BYTES: usize = 256 << 10;
const BUCKET_HASH_BYTES: usize = 8;

pub struct BlobStore {
    volume_id: u64,
    blob_directory: PathBuf,
    bucket_directory: PathBuf,
    released_directory: PathBuf,
}

/// A blob that no record references. Dropping it deletes the file, unless `is_retained` is set.
pub struct PendingBlob {
    pub location: Location,
    /// Set while a write that references the blob has committed or may still commit.
    pub is_retained: bool,
    path: PathBuf,
}

impl Drop for PendingBlob {
    fn drop(&mut self) {
        if !self.is_retained
            && let Err(error) = std::fs::remove_file(&self.path)
        {
            tracing::warn!(%error, path = ?self.path, "cannot delete an unreferenced blob");
        }
    }
}

pub struct BlobWriter {
    blob: PendingBlob,
    file: File,
    pub size_bytes: u64,
}

impl BlobWriter {
    pub async fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.size_bytes += bytes.len() as u64;
        self.file.write_all(bytes).await
    }
}

impl BlobStore {
    pub async fn open(directory: &Path) -> io::Result<BlobStore> {
        let (blob_directory, bucket_directory) = (directory.join("blobs"), directory.join("buckets"));
        let released_directory = directory.join("released");
        for path in [&blob_directory, &bucket_directory, &released_directory] {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(path).await?;
        }
        let volume_id = load_volume_id(directory).await?;
        sync_path(directory).await?;
        sync_path(&directory.join("..")).await?;
        Ok(BlobStore { volume_id, blob_directory, bucket_directory, released_directory })
    }

    pub fn has_location(&self, location: &Location) -> bool {
        location.volume_id == self.volume_id
    }

    fn build_path(&self, location: &Location) -> PathBuf {
        self.blob_directory.join(hex::encode(&location.blob_id.0))
    }

    pub async fn create_blob(&self, bucket: &str) -> io::Result<BlobWriter> {
        let blob_id = [&Uuid::new_v4().as_bytes()[..], &compute_bucket_hash(bucket)].concat()[..].into();
        let location = Location { volume_id: self.volume_id, blob_id, offset: None, length: None };
        let path = self.build_path(&location);
        // The task outlives a request that is dropped, so it also creates the `PendingBlob` that deletes the file.
        let create_file = move || {
            let file = std::fs::File::create_new(&path)?.into();
            Ok(BlobWriter { blob: PendingBlob { location, is_retained: false, path }, file, size_bytes: 0 })
        };
        tokio::task::spawn_blocking(create_file).await?
    }

    /// Makes the bytes and the directory entry durable, so that a record may reference the blob.
    pub async fn finish_blob(&self, writer: BlobWriter) -> io::Result<PendingBlob> {
        let BlobWriter { mut blob, mut file, size_bytes } = writer;
        // `sync_all` does not report the failure of a buffered write.
        file.flush().await?;
        file.sync_all().await?;
        sync_path(&self.blob_directory).await?;
        blob.location.length = Some(size_bytes);
        Ok(blob)
    }

    /// Streams `range` of the concatenation of `locations`, with one open file at a time.
    pub fn read_range(
        &self,
        bucket: &str,
        locations: &[Location],
        range: Range<u64>,
    ) -> io::Result<impl Stream<Item = io::Result<Bytes>> + use<>> {
        let mut segments = Vec::new();
        let mut start = 0u64;
        for location in locations {
            let is_own = self.has_location(location) && is_blob_of_bucket(location, bucket);
            let (true, None, Some(length)) = (is_own, location.offset, location.length) else {
                let message =
                    format!("{location:?} is not a whole blob of {bucket:?} in volume {}", self.volume_id);
                return Err(io::Error::other(message));
            };
            let overlap = range.start.saturating_sub(start)..range.end.saturating_sub(start).min(length);
            if !overlap.is_empty() {
                segments.push((self.build_path(location), overlap));
            }
            start = start.saturating_add(length);
        }
        if start < range.end {
            return Err(io::Error::other(format!(
                "the locations hold {start} bytes; expected {}",
                range.end
            )));
        }
        let chunks = stream::iter(segments).then(|(path, range)| open_segment(path, range)).try_flatten();
        Ok(chunks.inspect_err(|error| tracing::error!(%error, "cannot read a blob")))
    }

    /// Durably deletes each blob of `bucket` of which all bytes have now been released.
    pub async fn release_locations(&self, bucket: &str, locations: &[Location]) -> io::Result<()> {
        for location in locations.iter().filter(|location| is_blob_of_bucket(location, bucket)) {
            match self.release_location(location).await {
                // An absent blob is no error, because garbage can be listed more than once.
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        sync_path(&self.blob_directory).await
    }

    async fn release_location(&self, location: &Location) -> io::Result<()> {
        let (path, start) = (self.build_path(location), location.offset.unwrap_or(0));
        let size_bytes = fs::metadata(&path).await?.len();
        let end = location.length.map_or(size_bytes, |length| start.saturating_add(length));
        let directory = self.released_directory.join(hex::encode(&location.blob_id.0));
        if (start == 0 && end >= size_bytes)
            || record_released_range(&directory, start..end).await? >= size_bytes.max(1)
        {
            fs::remove_file(path).await?;
            fs::remove_dir_all(directory).await?;
        }
        Ok(())
    }

    /// Makes the collector visit `bucket` from now on.
    pub async fn register_bucket(&self, bucket: &str) -> io::Result<()> {
        // A valid name contains neither '/' nor "..".
        validate_bucket_name(bucket).map_err(io::Error::other)?;
        File::create(self.bucket_directory.join(bucket)).await?;
        sync_path(&self.bucket_directory).await
    }

    pub async fn list_registered_buckets(&self) -> io::Result<Vec<String>> {
        list_file_names(&self.bucket_directory).await
    }
}

fn compute_bucket_hash(bucket: &str) -> [u8; BUCKET_HASH_BYTES] {
    *Sha256::checksum(bucket.as_bytes()).first_chunk().expect("a digest has 32 bytes")
}

/// Another application can commit any ID. Those of releases up to 0.4.0 have no hash, and belong to any bucket.
fn is_blob_of_bucket(location: &Location, bucket: &str) -> bool {
    let hash = location.blob_id.0.get(size_of::<Uuid>()..);
    hash.is_some_and(|hash| hash.is_empty() || *hash == compute_bucket_hash(bucket))
}

/// Adds `range` to those in `directory`, and returns the first offset that none of them contains.
async fn record_released_range(directory: &Path, range: Range<u64>) -> io::Result<u64> {
    fs::create_dir_all(directory).await?;
    File::create(directory.join(format!("{}-{}", range.start, range.end))).await?;
    sync_path(directory).await?;
    sync_path(&directory.join("..")).await?;
    let parse_range = |name: &String| {
        let (start, end) = name.split_once('-')?;
        start.parse().ok().zip(end.parse().ok())
    };
    let mut ranges: Vec<(u64, u64)> =
        list_file_names(directory).await?.iter().filter_map(parse_range).collect();
    ranges.sort_unstable();
    Ok(ranges
        .into_iter()
        .fold(0, |offset, (start, end)| if start <= offset { offset.max(end) } else { offset }))
}

async fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    let mut entries = fs::read_dir(directory).await?;
    let mut names = Vec::new();
    while let Some(entry) = entries.next_entry().await? {
        names.push(entry.file_name().to_string_lossy().into_owned());
    }
    Ok(names)
}

async fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path).await?.sync_all().await
}

/// Reads the volume ID, after creating it if `directory` is new.
async fn load_volume_id(directory: &Path) -> io::Result<u64> {
    let path = directory.join("volume-id");
    if !fs::try_exists(&path).await? {
        let volume_id = Uuid::new_v4().as_u64_pair().1 & MAX_INTEGER;
        let temporary_path = directory.join(format!("volume-id.{volume_id}"));
        fs::write(&temporary_path, format!("{volume_id}\n")).await?;
        sync_path(&temporary_path).await?;
        // Unlike a rename, a link never replaces the file of a gateway that started at the same time.
        match fs::hard_link(&temporary_path, &path).await {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => fs::remove_file(&temporary_path).await?,
        }
    }
    let text = fs::read_to_string(&path).await?;
    text.trim().parse().map_err(|_| io::Error::other(format!("{path:?} holds {text:?}; expected an integer")))
}

async fn open_segment(path: PathBuf, range: Range<u64>) -> io::Result<impl Stream<Item = io::Result<Bytes>>> {
    let mut file = File::open(&path).await.map_err(|error| io::Error::other(format!("{path:?}: {error}")))?;
    let size_bytes = file.metadata().await?.len();
    if size_bytes < range.end {
        let message = format!("{path:?} has {size_bytes} bytes; expected at least {}", range.end);
        return Err(io::Error::other(message));
    }
    file.seek(SeekFrom::Start(range.start)).await?;
    Ok(ReaderStream::with_capacity(file.take(range.end - range.start), READ_BUFFER_BYTES))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn leave_no_file_of_a_creation_that_was_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap();
        runtime.block_on(async {
            let store = BlobStore::open(directory.path()).await.unwrap();
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            assert!(store.create_blob("photos").now_or_never().is_none());
            drop(sender);
            assert_eq!(list_file_names(&store.blob_directory).await.unwrap(), [""; 0]);
        });
    }
}

//! The directory or the S3 prefix of a backup.

mod completion;
mod generations;
mod identity;
mod manifests;
mod s3;

use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zonemeta_backup::{FileRecord, decode_document, describe_damage, encode_document};
use zonemeta_protocol::{Error, ErrorCode};
use zonemeta_storage::OsFileSystem;

pub use self::identity::{IDENTITY_NAME, Identity};
use self::s3::UploadLimiter;

pub struct Location {
    store: Arc<dyn ObjectStore>,
    /// For gets, which time out only without progress.
    download_store: Arc<dyn ObjectStore>,
    /// `None` for S3.
    directory: Option<PathBuf>,
    upload_limiter: Option<UploadLimiter>,
}

impl Location {
    /// `text` is a path, or a URL that starts with `file://` or `s3://`. A failed S3 request is repeated for `timeout`.
    pub fn open(text: &str, creates_directory: bool, timeout: Duration) -> Result<Location> {
        let describe_error =
            |expected| Error::invalid_argument(format!("LOCATION is {text:?}; expected {expected}"));
        match text.split_once("://").unwrap_or(("file", text)) {
            ("s3", path) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                let prefix = Path::parse(prefix).ok().filter(|_| !bucket.is_empty());
                let prefix = prefix.ok_or_else(|| describe_error("s3://BUCKET/PREFIX"))?;
                s3::open_location(bucket, &prefix, timeout).context("the AWS_* variables are invalid")
            }
            ("file", path) => {
                if creates_directory && !path.is_empty() {
                    let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
                    result.with_context(|| format!("cannot create the directory {path:?}"))?;
                    OsFileSystem.sync_name(&std::fs::canonicalize(path)?)?;
                } else if !std::path::Path::new(path).is_dir() {
                    return Err(describe_error("the directory of a backup").into());
                }
                let store = Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true));
                let directory = Some(std::fs::canonicalize(path)?);
                Ok(Location { download_store: store.clone(), store, directory, upload_limiter: None })
            }
            _ => Err(describe_error("a directory or s3://BUCKET/PREFIX").into()),
        }
    }

    async fn read_optional_file(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.download_store.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {name}")),
        }
    }

    pub async fn read_document<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.read_optional_file(name).await?.map(|bytes| decode_document(name, &bytes)).transpose()?)
    }

    /// Returns false if `name` exists. A repeated request gets that result too.
    async fn create_document(&self, name: &str, content: &impl Serialize) -> Result<bool> {
        let (path, payload) = (name.into(), encode_document(content).into());
        match self.store.put_opts(&path, payload, PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|_| true).with_context(|| format!("cannot create {name}")),
        }
    }

    async fn write_file(&self, name: &str, bytes: Bytes) -> Result<()> {
        let result = self.store.put(&name.into(), bytes.into()).await;
        result.map(drop).with_context(|| format!("cannot write {name}"))
    }

    /// A scan file waits for its turn on a slow link. A change file must not.
    pub async fn write_data_file(&self, name: &str, bytes: &Bytes, is_scan: bool) -> Result<()> {
        let upload = async || self.write_file(name, bytes.clone()).await;
        match self.upload_limiter.as_ref().filter(|_| is_scan) {
            Some(limiter) => limiter.run_upload(upload).await,
            None => upload().await,
        }
    }

    /// Verifies the checksum.
    pub async fn read_data_file(&self, record: &FileRecord) -> Result<Bytes> {
        let bytes = self.read_optional_file(&record.name).await?;
        let bytes = bytes.ok_or_else(|| describe_damage(&record.name, "it is missing"))?;
        record.verify_bytes(&bytes)?;
        Ok(bytes)
    }

    pub async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.download_store
            .get_range(&name.into(), range)
            .await
            .with_context(|| format!("cannot read {name}"))
    }

    /// Returns the names of the files and directories in `directory`, which is empty for the top one.
    async fn list_names(&self, directory: &str) -> Result<Vec<String>> {
        let describe_error = || format!("cannot list LOCATION/{directory}");
        if let Some(root) = &self.directory {
            let path = root.join(directory);
            let names = tokio::task::spawn_blocking(move || list_local_names(&path)).await?;
            return names.with_context(describe_error);
        }
        let prefix = Path::from(directory);
        let listing = self.store.list_with_delimiter(Some(&prefix)).await.with_context(describe_error)?;
        let paths =
            listing.common_prefixes.iter().chain(listing.objects.iter().map(|object| &object.location));
        // The marker of a directory has the path of that directory.
        Ok(paths.filter(|path| **path != prefix).filter_map(Path::filename).map(str::to_owned).collect())
    }

    async fn delete_files(&self, paths: BoxStream<'static, object_store::Result<Path>>) -> Result<()> {
        let results = self.store.delete_stream(paths).map(|result| match result {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result.map(drop),
        });
        Ok(results.try_collect().await?)
    }
}

/// Omits the `NAME#N` of unfinished writes. The listing of `object_store` would also omit a file that is deleted before its
/// metadata is read, and could so miss both a manifest and its successor.
fn list_local_names(path: &std::path::Path) -> std::io::Result<Vec<String>> {
    let list_entries = || std::fs::read_dir(path)?.collect::<std::io::Result<Vec<_>>>();
    let entries = match list_entries() {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Vec::new(),
        result => result?,
    };
    let names = entries.iter().map(|entry| entry.file_name().to_string_lossy().into_owned());
    Ok(names
        .filter(|name| name.rsplit_once('#').is_none_or(|(_, suffix)| suffix.parse::<u64>().is_err()))
        .collect())
}

/// Separates a damaged file, which is the inner error, from a failure to read it.
fn separate_damage<T>(result: Result<T>) -> Result<Result<T, Error>> {
    result.map(Ok).or_else(|error| match error.downcast_ref::<Error>() {
        Some(damage) if damage.code == ErrorCode::PreconditionFailed => Ok(Err(damage.clone())),
        _ => Err(error),
    })
}

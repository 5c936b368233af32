//! The directory or the S3 prefix of a backup.

use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zonemeta_backup::{
    Backup, FileRecord, Generation, Manifest, Plan, decode_document, describe_damage, encode_document,
    format_generation_directory, format_plan_name,
};
use zonemeta_protocol::Error;
use zonemeta_storage::OsFileSystem;

use super::floors::Source;

pub const IDENTITY_NAME: &str = "backup.json";
const CONCURRENT_REQUEST_COUNT: usize = 32;

/// The content of [`IDENTITY_NAME`].
#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub backup_id: String,
    pub source: Source,
}

pub struct Location {
    store: Box<dyn ObjectStore>,
}

impl Location {
    /// `text` is a path, or a URL that starts with `file://` or `s3://`.
    pub fn open(text: &str, creates_directory: bool) -> Result<Location> {
        let describe_error =
            |expected| Error::invalid_argument(format!("LOCATION is {text:?}; expected {expected}"));
        let store: Box<dyn ObjectStore> = match text.split_once("://").unwrap_or(("file", text)) {
            ("s3", path) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                let prefix = Path::parse(prefix).ok().filter(|_| !bucket.is_empty());
                let prefix = prefix.ok_or_else(|| describe_error("s3://BUCKET/PREFIX"))?;
                // An error means that the provider is installed already.
                #[allow(
                    deprecated,
                    reason = "ring lacks post-quantum key exchange, which docs/operations/security.md states"
                )]
                let _ = rustls::crypto::ring::default_provider().install_default();
                let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
                let endpoints =
                    ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"].map(std::env::var);
                if endpoints.iter().flatten().any(|endpoint| endpoint.starts_with("http://")) {
                    builder = builder.with_allow_http(true);
                }
                Box::new(PrefixStore::new(
                    builder.build().context("the AWS_* variables are invalid")?,
                    prefix,
                ))
            }
            ("file", path) => {
                if creates_directory && !path.is_empty() {
                    let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
                    result.with_context(|| format!("cannot create the directory {path:?}"))?;
                    OsFileSystem.sync_name(&std::fs::canonicalize(path)?)?;
                } else if !std::path::Path::new(path).is_dir() {
                    return Err(describe_error("the directory of a backup").into());
                }
                Box::new(
                    LocalFileSystem::new_with_prefix(path)?.with_fsync(true).with_automatic_cleanup(true),
                )
            }
            _ => return Err(describe_error("a directory or s3://BUCKET/PREFIX").into()),
        };
        Ok(Location { store })
    }

    async fn read_optional_file(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.store.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).with_context(|| format!("cannot read {name}")),
        }
    }

    pub async fn read_document<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.read_optional_file(name).await?.map(|bytes| decode_document(name, &bytes)).transpose()?)
    }

    /// Returns the content that exists afterwards, which another process may have written.
    pub async fn create_document<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        content: T,
    ) -> Result<T> {
        match self
            .store
            .put_opts(&name.into(), encode_document(&content).into(), PutMode::Create.into())
            .await
        {
            Err(object_store::Error::AlreadyExists { .. }) => self
                .read_document(name)
                .await?
                .with_context(|| format!("another process is still creating {name}")),
            result => result.map(|_| content).with_context(|| format!("cannot create {name}")),
        }
    }

    async fn write_file(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.store
            .put(&name.into(), bytes.into())
            .await
            .map(drop)
            .with_context(|| format!("cannot write {name}"))
    }

    pub async fn write_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.write_file(&manifest.name, encode_document(manifest)).await
    }

    /// Runs `encode` on another thread, and stores its result under a new name.
    pub async fn write_data_file(
        &self,
        generation: u64,
        kind: &str,
        encode: impl FnOnce() -> Vec<u8> + Send + 'static,
    ) -> Result<FileRecord> {
        let name =
            format!("{}/{kind}/{:032x}", format_generation_directory(generation), rand::random::<u128>());
        let (record, bytes) = tokio::task::spawn_blocking(move || {
            let bytes = encode();
            (FileRecord::new(name, &bytes), bytes)
        })
        .await?;
        self.write_file(&record.name, bytes).await.map(|()| record)
    }

    /// Verifies the checksum.
    pub async fn read_data_file(&self, record: &FileRecord) -> Result<Bytes> {
        let bytes = self.read_optional_file(&record.name).await?;
        let bytes = bytes.ok_or_else(|| describe_damage(&record.name, "it is missing"))?;
        record.verify_bytes(&bytes)?;
        Ok(bytes)
    }

    pub async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.store.get_range(&name.into(), range).await.with_context(|| format!("cannot read {name}"))
    }

    /// Returns the names in the top directory.
    pub async fn list_names(&self) -> Result<Vec<String>> {
        let listing = self.store.list_with_delimiter(None).await.context("cannot list LOCATION")?;
        let paths =
            listing.common_prefixes.iter().chain(listing.objects.iter().map(|object| &object.location));
        Ok(paths.map(Path::to_string).collect())
    }

    pub async fn read_generation(&self, number: u64) -> Result<Option<Generation>> {
        let Some(plan) = self.read_document::<Plan>(&format_plan_name(number)).await? else {
            return Ok(None);
        };
        let mut generation = Generation::new(number, plan);
        let read_manifest = async |manifest: &mut Manifest| {
            if let Some(bytes) = self.read_optional_file(&manifest.name).await? {
                *manifest = manifest.decode_update(&bytes)?;
            }
            anyhow::Ok(())
        };
        let manifests = stream::iter(&mut generation.manifests).map(Ok);
        manifests.try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, read_manifest).await?;
        Ok(Some(generation))
    }

    pub async fn read_backup(&self) -> Result<Backup> {
        let mut numbers =
            Vec::from_iter(self.list_names().await?.iter().filter_map(|name| name.parse::<u64>().ok()));
        numbers.sort_unstable();
        // A generation is continued only by what its manifests held before the next plan, so the later one is read first.
        let mut generations = Vec::new();
        for &number in numbers.iter().rev() {
            generations.extend(self.read_generation(number).await?);
        }
        generations.reverse();
        Ok(Backup { generations })
    }

    /// Deletes the manifests first, so that none names a deleted file, and the plan last, so that a rerun continues.
    pub async fn delete_generation(&self, generation: &Generation) -> Result<()> {
        let plan = Path::from(format_plan_name(generation.number));
        let directory = Path::from(format_generation_directory(generation.number));
        let files: Vec<_> =
            self.store.list(Some(&directory)).map_ok(|object| object.location).try_collect().await?;
        let (manifests, mut others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|path| *path != plan && path.extension() == Some("json"));
        others.retain(|path| *path != plan);
        for paths in [manifests, others, vec![plan]] {
            let mut results = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
            while let Some(result) = results.next().await {
                if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                    result.with_context(|| format!("cannot delete the expired files in {directory}"))?;
                }
            }
        }
        Ok(())
    }
}

//! Reading the change feed.

use std::time::Duration;

use futures_util::{Stream, TryStreamExt, stream};
use zonemeta_protocol::{Change, ChangePage, Error, Operation, Output, ReadChanges};

use crate::client::Client;
use crate::options::Options;

/// The lowest `wait_ms` of a stream, which would otherwise poll an idle partition without pause.
const MIN_STREAM_WAIT_MS: u32 = 1000;

impl Client {
    /// Returns one page. The client's timeout is extended by `wait_ms`.
    pub async fn read_changes(&self, request: ReadChanges) -> Result<ChangePage, Error> {
        let wait_time = Duration::from_millis(request.wait_ms.into());
        let Options { timeout, attempt_timeout, .. } = self.options;
        let options = Options {
            timeout: timeout + wait_time,
            attempt_timeout: attempt_timeout + wait_time,
            ..self.options
        };
        match self.execute(Operation::ReadChanges(Box::new(request)), options).await? {
            Output::Changes(page) => Ok(page),
            output => unreachable!("expected Output::Changes, found {output:?}"),
        }
    }

    pub fn follow_changes(&self, request: ReadChanges) -> ChangeReader {
        ChangeReader { client: self.clone(), request }
    }
}

/// Follows the cursors of one partition.
#[derive(Debug)]
pub struct ChangeReader {
    client: Client,
    request: ReadChanges,
}

impl ChangeReader {
    /// After an error or a cancellation, the next call continues at the same cursor.
    pub async fn fetch_page(&mut self) -> Result<ChangePage, Error> {
        let page = self.client.read_changes(self.request.clone()).await?;
        (self.request.cursor, self.request.start_time) = (Some(page.cursor.clone()), None);
        Ok(page)
    }

    /// Yields each change, and ends only after an error.
    pub fn into_stream(mut self) -> impl Stream<Item = Result<Change, Error>> {
        self.request.wait_ms = self.request.wait_ms.max(MIN_STREAM_WAIT_MS);
        let pages = stream::try_unfold(self, |mut reader| async move {
            let changes = reader.fetch_page().await?.changes;
            Ok(Some((stream::iter(changes.into_iter().map(Ok)), reader)))
        });
        pages.try_flatten()
    }
}

//! Reading the change feed.

use std::time::Duration;

use futures_util::{Stream, TryStreamExt, stream};
use zonemeta_protocol::{Change, ChangePage, Error, Operation, Output, ReadChanges, Timestamp};

use crate::client::Client;
use crate::options::Options;
use crate::tasks::change_cursor::has_reached_cursor;

/// The lowest `wait_ms` of a stream, which would otherwise poll an idle partition without pause.
const MIN_STREAM_WAIT_MS: u32 = 1000;
/// In the year 2262, above every `committed_at`.
const MAX_START_TIME: Timestamp = Timestamp(u64::MAX / 2 / 1_000_000);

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

    /// Returns a cursor that follows every change that was acknowledged before the call, whatever any clock shows. It is
    /// only for [`ChangeReader::has_reached_cursor`]. A deleted bucket's partition returns `no_such_bucket`.
    pub async fn fetch_end_cursor(&self) -> Result<String, Error> {
        let (start_time, max_changes) = (Some(MAX_START_TIME), Some(0));
        let request =
            ReadChanges { cursor: None, start_time, max_changes, wait_ms: 0, ..self.request.clone() };
        Ok(self.client.read_changes(request).await?.cursor)
    }

    /// Whether the pages so far hold every change before `end_cursor`. An empty page does not prove that.
    pub fn has_reached_cursor(&self, end_cursor: &str) -> bool {
        let ReadChanges { partition, cursor, .. } = &self.request;
        cursor.as_ref().is_some_and(|cursor| has_reached_cursor(partition, cursor, end_cursor))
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

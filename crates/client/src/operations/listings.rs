//! The listings of objects and versions.

use zonemeta_protocol::{Error, ListObjects, ListVersions, Operation, Output, Page, VersionPage};

use crate::client::{Client, execute_typed};

impl Client {
    /// Returns one page.
    pub async fn list_objects(&self, request: ListObjects) -> Result<Page, Error> {
        execute_typed!(self, Operation::ListObjects(request), Output::Page)
    }

    pub fn paginate_objects(&self, request: ListObjects) -> Paginator {
        Paginator { client: self.clone(), next_request: Some(request) }
    }

    /// Returns one page.
    pub async fn list_versions(&self, request: ListVersions) -> Result<VersionPage, Error> {
        execute_typed!(self, Operation::ListVersions(Box::new(request)), Output::Versions)
    }
}

/// Follows the continuation tokens of a listing.
#[derive(Debug)]
pub struct Paginator {
    client: Client,
    next_request: Option<ListObjects>,
}

impl Paginator {
    /// Returns `None` after the last page. After an error, the next call fetches the same page again.
    pub async fn fetch_page(&mut self) -> Result<Option<Page>, Error> {
        let Some(request) = &mut self.next_request else { return Ok(None) };
        let page = self.client.list_objects(request.clone()).await?;
        request.continuation_token.clone_from(&page.next_continuation_token);
        self.next_request.take_if(|request| request.continuation_token.is_none());
        Ok(Some(page))
    }
}

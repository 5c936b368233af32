//! Sorts the merged entries into the page type of each listing.

use zonemeta_protocol::{ListEntry, Output, Page, ScanKind, UploadPage, VersionPage};

use super::{ListingMerge, token};

impl ListingMerge {
    /// Returns the page of an object listing once no scan is outstanding or needed.
    pub fn take_page(&mut self) -> Option<Page> {
        let Output::Page(page) = self.take_output()? else { return None };
        Some(page)
    }

    /// Like [`ListingMerge::take_page`], for a listing of objects, versions or uploads.
    pub fn take_output(&mut self) -> Option<Output> {
        let (entries, next_start) = self.take_entries()?;
        let next_continuation_token = next_start.as_deref().map(token::encode_token);
        let (mut objects, mut versions, mut uploads, mut common_prefixes) = Default::default();
        for entry in entries {
            match entry {
                ListEntry::Object(object) => Vec::push(&mut objects, object),
                ListEntry::Version(version) => Vec::push(&mut versions, *version),
                ListEntry::Upload(upload) => Vec::push(&mut uploads, upload),
                ListEntry::CommonPrefix(prefix) => Vec::push(&mut common_prefixes, prefix.into_string()),
                ListEntry::Garbage { .. } => {}
            }
        }
        Some(match self.kind {
            ScanKind::Versions { .. } => {
                Output::Versions(VersionPage { versions, common_prefixes, next_continuation_token })
            }
            ScanKind::Uploads => {
                Output::Uploads(UploadPage { uploads, common_prefixes, next_continuation_token })
            }
            _ => Output::Page(Page { objects, common_prefixes, next_continuation_token }),
        })
    }
}

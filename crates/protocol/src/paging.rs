//! Divides a sequence into pages by encoded size, so that no message exceeds the frame limit.
//!
//! A page ends with the item that reaches [`PAGE_BYTES`]. It therefore has at least one item, and its receiver can tell
//! whether it is full.

use serde::Serialize;

use crate::codec::measure_tagged_bytes;

/// The rest of [`crate::limits::MAX_REQUEST_BYTES`] is for a page's last item, and for the message's other fields.
pub const PAGE_BYTES: usize = 1 << 20;

/// Returns the first page of `items`, with at most `max_count` of them. It takes no item beyond the page from the iterator.
pub fn take_page<T: Serialize>(items: impl IntoIterator<Item = T>, max_count: usize) -> Vec<T> {
    take_page_of_size(items, max_count, PAGE_BYTES)
}

/// Like [`take_page`], with `page_bytes` in place of [`PAGE_BYTES`].
pub fn take_page_of_size<T: Serialize>(
    items: impl IntoIterator<Item = T>,
    max_count: usize,
    page_bytes: usize,
) -> Vec<T> {
    let (mut page, mut size_bytes) = (Vec::new(), 0);
    for item in items.into_iter().take(max_count) {
        size_bytes += measure_tagged_bytes(&item);
        page.push(item);
        if size_bytes >= page_bytes {
            break;
        }
    }
    page
}

/// Whether more items may follow this result of [`take_page`].
pub fn is_page_full<T: Serialize>(page: &[T], max_count: usize) -> bool {
    page.len() >= max_count || page.iter().map(measure_tagged_bytes).sum::<usize>() >= PAGE_BYTES
}

/// Returns all `items` in consecutive pages.
pub fn split_into_pages<T: Serialize>(items: impl IntoIterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter();
    std::iter::from_fn(move || Some(take_page(&mut items, usize::MAX)).filter(|page| !page.is_empty()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_every_item_and_end_each_page_at_the_size_limit() {
        let items = [1, PAGE_BYTES / 2, PAGE_BYTES / 2, 2 * PAGE_BYTES, 1].map(|length| "x".repeat(length));
        let pages = Vec::from_iter(split_into_pages(items.clone()));
        assert_eq!(Vec::from_iter(pages.iter().map(Vec::len)), [3, 1, 1]);
        assert_eq!(Vec::from_iter(pages.iter().map(|page| is_page_full(page, 10))), [true, true, false]);
        assert!(pages.concat() == items);
    }

    #[test]
    fn end_a_page_at_max_count() {
        let mut items = 0..5;
        assert_eq!(take_page(&mut items, 2), [0, 1]);
        assert_eq!(items.next(), Some(2));
    }
}

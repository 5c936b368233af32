//! A parallel map that starts no thread for a `thread_count` of 1.

use std::sync::Mutex;
use std::thread;

/// Applies `function` to `items` on up to `thread_count` threads. The results keep the items' order.
pub fn map_parallel<T: Send, R: Send>(
    items: impl ExactSizeIterator<Item = T> + Send,
    thread_count: usize,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let thread_count = thread_count.min(items.len());
    if thread_count <= 1 {
        return items.map(function).collect();
    }
    let queue = Mutex::new(items.enumerate());
    let take_item = || queue.lock().expect("the queue's iterator does not panic").next();
    let run_worker =
        || std::iter::from_fn(take_item).map(|(index, item)| (index, function(item))).collect::<Vec<_>>();
    let mut results: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a checker thread panicked")).collect()
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

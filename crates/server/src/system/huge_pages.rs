//! Huge pages for a node that cannot afford them for its whole heap.
//!
//! A huge page at each first access would waste up to 100 MiB, because each thread has partly used allocator pages for
//! each size. The heap therefore grows and shrinks by small pages, and a thread collapses the regions that are mostly
//! used. What that adds stays within a budget. journal/survivor-cpu.md has the measurements.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

const PAGE_BYTES: usize = 4 << 10;
const REGION_BYTES: usize = 2 << 20;
const REGION_PAGE_COUNT: usize = REGION_BYTES / PAGE_BYTES;
/// A region with fewer used pages keeps its small pages.
const MIN_USED_PAGE_COUNT: usize = REGION_PAGE_COUNT / 2;
/// One collapse takes at most this fraction of the remaining budget, which keeps its end for the densest regions.
const BUDGET_SHARE_DIVISOR: usize = 8;
/// A page that starts with this many zeros counts as unused. One that a collapse has added has only zeros.
const SAMPLE_BYTES: usize = 64;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// A region with added pages is sampled in one of this many scans, to find those that have come into use.
const SCANS_PER_SAMPLE: usize = 16;
/// A collapse that takes longer than this has copied its region, and the thread then pauses for a multiple of the time.
const MIN_COPY_TIME: Duration = Duration::from_micros(200);
const PAUSE_PER_COPY_TIME: u32 = 50;
const MAX_PAUSE: Duration = Duration::from_millis(200);
/// From `linux/mman.h` and `linux/prctl.h`. They require Linux 6.1 and 6.18.
const MADV_COLLAPSE: libc::c_int = 25;
const PR_THP_DISABLE_EXCEPT_ADVISED: libc::c_ulong = 2;

/// The pages that collapses have added and that nothing has used yet, or an upper bound of them.
struct PageBudget {
    /// By region.
    unused_counts: Vec<usize>,
    remaining_count: usize,
}

impl PageBudget {
    /// Returns whether the region's count of used pages could admit it, or is due to release some of its added pages.
    fn needs_sample(&self, index: usize, resident_count: usize, scan_index: usize) -> bool {
        let max_missing_count =
            (self.remaining_count / BUDGET_SHARE_DIVISOR).min(REGION_PAGE_COUNT - MIN_USED_PAGE_COUNT);
        (1..=max_missing_count).contains(&(REGION_PAGE_COUNT - resident_count))
            || self.unused_counts[index] > 0 && (scan_index + index).is_multiple_of(SCANS_PER_SAMPLE)
    }

    /// Returns whether the region may be collapsed, and then charges the pages that this adds. `used_count` is `None` if
    /// the region was not sampled.
    fn admit_region(&mut self, index: usize, resident_count: usize, used_count: Option<usize>) -> bool {
        let (used_count, missing_count) = (used_count.unwrap_or(0), REGION_PAGE_COUNT - resident_count);
        let unused_count = &mut self.unused_counts[index];
        let released_count = unused_count.saturating_sub(resident_count - used_count);
        *unused_count -= released_count;
        self.remaining_count += released_count;
        let is_admitted = missing_count == 0
            || (used_count >= MIN_USED_PAGE_COUNT
                && missing_count <= self.remaining_count / BUDGET_SHARE_DIVISOR);
        if is_admitted {
            *unused_count += missing_count;
            self.remaining_count -= missing_count;
        }
        is_admitted
    }
}

/// Turns off huge pages for the heap's page faults, and starts the thread. Other memory can still ask for them. Call
/// it before any does. After an error, the caller must turn them off for the process.
pub(crate) fn start_collapse_thread(budget_bytes: usize) -> io::Result<()> {
    // SAFETY: The call takes no pointer.
    if unsafe { libc::sysconf(libc::_SC_PAGESIZE) } != PAGE_BYTES as libc::c_long {
        return Err(io::Error::other(format!("the page size is not {PAGE_BYTES}")));
    }
    if !std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?.contains("[madvise]") {
        let [is_disabled, unused]: [libc::c_ulong; 2] = [1, 0];
        // SAFETY: The call takes no pointer.
        check_status(unsafe {
            libc::prctl(libc::PR_SET_THP_DISABLE, is_disabled, PR_THP_DISABLE_EXCEPT_ADVISED, unused, unused)
        })?;
    }
    mimalloc::option_set(mimalloc::sys::mi_option_allow_thp, 0);
    let mappings = parse_advised_mappings(&std::fs::read_to_string("/proc/self/smaps")?);
    mappings.iter().try_for_each(|mapping| advise_range(mapping.clone(), libc::MADV_NOHUGEPAGE))?;
    // The allocator never unmaps its arena, which exceeds the memory of a node with one worker that gets here.
    let heap = mappings.into_iter().max_by_key(Range::len).unwrap_or_default();
    let heap = heap.start.next_multiple_of(REGION_BYTES)..heap.end - heap.end % REGION_BYTES;
    let run_scans = move || {
        let unused_counts = vec![0; heap.len() / REGION_BYTES];
        let mut budget = PageBudget { unused_counts, remaining_count: budget_bytes / PAGE_BYTES };
        let result = (0..).try_for_each(|scan_index| {
            std::thread::sleep(SCAN_INTERVAL);
            collapse_regions(heap.clone(), &mut budget, scan_index)
        });
        _ = result.inspect_err(|error| tracing::info!(%error, "the heap gets no more huge pages"));
    };
    std::thread::Builder::new().name("huge-pages".into()).spawn(run_scans).map(drop)
}

/// Returns the address ranges with the flag of `MADV_HUGEPAGE`.
fn parse_advised_mappings(smaps: &str) -> Vec<Range<usize>> {
    let parse_range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let (mut mappings, mut mapping) = (Vec::new(), None);
    for line in smaps.lines() {
        mapping = parse_range(line).or(mapping);
        if line.strip_prefix("VmFlags:").is_some_and(|flags| flags.split(' ').any(|flag| flag == "hg")) {
            mappings.extend(mapping.take());
        }
    }
    mappings
}

fn collapse_regions(heap: Range<usize>, budget: &mut PageBudget, scan_index: usize) -> io::Result<()> {
    for (index, start) in heap.step_by(REGION_BYTES).enumerate() {
        let pages = list_resident_pages(start)?;
        let is_sampled = budget.needs_sample(index, pages.len(), scan_index);
        let used_count = is_sampled.then(|| count_used_pages(&pages)).transpose()?;
        if budget.admit_region(index, pages.len(), used_count) {
            let (region, started_at) = (start..start + REGION_BYTES, Instant::now());
            advise_range(region.clone(), libc::MADV_HUGEPAGE)?;
            // It fails for pinned pages, and while the kernel has no free huge page.
            _ = advise_range(region.clone(), MADV_COLLAPSE);
            advise_range(region, libc::MADV_NOHUGEPAGE)?;
            if started_at.elapsed() > MIN_COPY_TIME {
                std::thread::sleep((started_at.elapsed() * PAUSE_PER_COPY_TIME).min(MAX_PAUSE));
            }
        }
    }
    Ok(())
}

fn check_status(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// `advice` must be one of the three for huge pages.
fn advise_range(range: Range<usize>, advice: libc::c_int) -> io::Result<()> {
    assert!(matches!(advice, libc::MADV_HUGEPAGE | libc::MADV_NOHUGEPAGE | MADV_COLLAPSE), "advice={advice}");
    // SAFETY: None of them changes the contents or the protection of any memory.
    check_status(unsafe { libc::madvise(range.start as *mut _, range.len(), advice) })
}

/// Returns their addresses, for the region at `start`.
fn list_resident_pages(start: usize) -> io::Result<Vec<usize>> {
    let mut states = [0; REGION_PAGE_COUNT];
    // SAFETY: The kernel writes one byte per page of the region.
    check_status(unsafe { libc::mincore(start as *mut _, REGION_BYTES, states.as_mut_ptr()) })?;
    if states == [0; REGION_PAGE_COUNT] {
        return Ok(Vec::new());
    }
    let addresses = (start..).step_by(PAGE_BYTES).zip(states);
    Ok(addresses.filter_map(|(address, state)| (state & 1 == 1).then_some(address)).collect())
}

/// Other threads write to `pages`, so the kernel reads them.
fn count_used_pages(pages: &[usize]) -> io::Result<usize> {
    let mut samples = vec![[0_u8; SAMPLE_BYTES]; pages.len()];
    let build_source = |&address: &usize| libc::iovec { iov_base: address as *mut _, iov_len: SAMPLE_BYTES };
    let sources = Vec::from_iter(pages.iter().map(build_source));
    let target = libc::iovec { iov_base: samples.as_mut_ptr().cast(), iov_len: size_of_val(&samples[..]) };
    // SAFETY: The kernel validates `sources`, and writes only to `samples`.
    let size_bytes = unsafe {
        libc::process_vm_readv(libc::getpid(), &target, 1, sources.as_ptr(), sources.len() as _, 0)
    };
    check_status(size_bytes.min(0) as _)?;
    Ok(samples.iter().filter(|sample| **sample != [0; SAMPLE_BYTES]).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_budget(region_count: usize, remaining_count: usize) -> PageBudget {
        PageBudget { unused_counts: vec![0; region_count], remaining_count }
    }

    #[test]
    fn add_pages_only_within_the_budget_until_they_are_used_or_freed() {
        let mut budget = build_budget(3, 850);
        assert!(budget.admit_region(0, 412, Some(412)));
        assert!(!budget.admit_region(1, 412, Some(412)));
        assert!(budget.admit_region(0, 512, None) && budget.admit_region(2, 512, None));
        assert_eq!(budget.remaining_count, 750);
        assert!(budget.admit_region(0, 512, Some(472)) && budget.admit_region(1, 412, Some(412)));
        assert_eq!(budget.remaining_count, 710);
        assert!(!budget.admit_region(0, 0, None) && !budget.admit_region(1, 0, None));
        assert_eq!(budget.remaining_count, 850);
    }

    #[test]
    fn sample_only_regions_that_may_be_admitted_or_have_added_pages() {
        let mut budget = build_budget(2, 900);
        assert!(budget.admit_region(0, 412, Some(412)));
        let count_samples = |index, resident_count| {
            (0..SCANS_PER_SAMPLE)
                .filter(|&scan_index| budget.needs_sample(index, resident_count, scan_index))
                .count()
        };
        assert_eq!([512, 412, 411].map(|resident_count| count_samples(0, resident_count)), [1, 16, 1]);
        assert_eq!([512, 412, 411].map(|resident_count| count_samples(1, resident_count)), [0, 16, 0]);
    }

    #[test]
    fn stop_refilling_a_region_whose_contents_are_freed_gradually() {
        let mut budget = build_budget(1, usize::MAX);
        let is_admitted = |step_count: usize| budget.admit_region(0, 448, Some(512 - 64 * step_count));
        assert_eq!([1, 2, 3, 4, 5].map(is_admitted), [true, true, true, true, false]);
    }

    #[test]
    fn parse_only_mappings_with_the_huge_page_flag() {
        let smaps = "1000-3000 rw-p 0 00:00 0\nSize: 8 kB\nVmFlags: rd wr nh\n\
                     4000-9000 rw-p 0 00:00 0 [anon:heap]\nSize: 20 kB\nVmFlags: rd wr hg \n";
        assert_eq!(parse_advised_mappings(smaps), [Range { start: 0x4000, end: 0x9000 }]);
    }

    #[test]
    fn collapse_only_the_dense_region_and_keep_its_contents() {
        let mut memory = memmap2::MmapMut::map_anon(3 * REGION_BYTES).unwrap();
        let address = memory.as_ptr().addr();
        advise_range(address..address + memory.len(), libc::MADV_NOHUGEPAGE).unwrap();
        let start = address.next_multiple_of(REGION_BYTES);
        let regions = &mut memory[start - address..][..2 * REGION_BYTES];
        let written_pages = (0..400).chain(REGION_PAGE_COUNT..REGION_PAGE_COUNT + 100);
        written_pages.clone().for_each(|index| regions[index * PAGE_BYTES] = 1);
        let mut budget = build_budget(2, 1000);
        collapse_regions(start..start + 2 * REGION_BYTES, &mut budget, 0).unwrap();
        assert_eq!(budget.unused_counts, [112, 0]);
        assert_eq!(count_used_pages(&list_resident_pages(start).unwrap()).unwrap(), 400);
        assert_eq!(list_resident_pages(start + REGION_BYTES).unwrap().len(), 100);
        assert!(written_pages.clone().all(|index| regions[index * PAGE_BYTES] == 1));
    }
}

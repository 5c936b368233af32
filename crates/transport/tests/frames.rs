//! The frame reader and writer, over in-memory streams.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf, duplex};
use zonemeta_memory::MemoryAccount;
use zonemeta_transport::{
    FrameReader, PreciseTimer, SendError, TransportError, create_counted_frame_queue, create_frame_queue,
    read_monotonic_clock,
};

const MAX_FRAME_BYTES: usize = 1 << 20;

/// Yields `bytes` in reads of random size, and records the largest buffer that it was offered.
struct ChunkedSource {
    bytes: Vec<u8>,
    offset: usize,
    random: StdRng,
    max_offered_bytes: usize,
}

impl ChunkedSource {
    fn new(bytes: Vec<u8>, seed: u64) -> ChunkedSource {
        ChunkedSource { bytes, offset: 0, random: StdRng::seed_from_u64(seed), max_offered_bytes: 0 }
    }
}

impl AsyncRead for ChunkedSource {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let source = self.get_mut();
        source.max_offered_bytes = source.max_offered_bytes.max(buffer.remaining());
        let chunk_bytes = generate_size(&mut source.random) + 1;
        let chunk_bytes = chunk_bytes.min(buffer.remaining()).min(source.bytes.len() - source.offset);
        buffer.put_slice(&source.bytes[source.offset..][..chunk_bytes]);
        source.offset += chunk_bytes;
        Poll::Ready(Ok(()))
    }
}

/// Spreads sizes over every order of magnitude up to 256 KiB.
fn generate_size(random: &mut StdRng) -> usize {
    let bit_count = random.random_range(0..=18);
    random.random_range(0..1usize << bit_count)
}

fn build_frame(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), payload].concat()
}

/// The reference parser. Returns the payloads, and whether an oversized header follows them.
fn split_frames(mut bytes: &[u8]) -> (Vec<&[u8]>, bool) {
    let mut payloads = Vec::new();
    while let Some((header, remainder)) = bytes.split_first_chunk() {
        let size_bytes = u32::from_le_bytes(*header) as usize;
        let Some((payload, remainder)) =
            remainder.split_at_checked(size_bytes).filter(|_| size_bytes <= MAX_FRAME_BYTES)
        else {
            return (payloads, size_bytes > MAX_FRAME_BYTES);
        };
        payloads.push(payload);
        bytes = remainder;
    }
    (payloads, false)
}

/// A quarter of the streams stay valid. The others have damaged headers or end early.
fn generate_stream(random: &mut StdRng) -> Vec<u8> {
    let (mut bytes, mut header_offsets) = (Vec::new(), Vec::new());
    for frame_index in 0..random.random_range(1..20u8) {
        header_offsets.push(bytes.len());
        bytes.extend(build_frame(&vec![frame_index; generate_size(random)]));
    }
    let mutation_count = random.random_range(0..4);
    for _ in 0..mutation_count {
        let header_offset = header_offsets[random.random_range(0..header_offsets.len())];
        bytes[header_offset + random.random_range(0..4)] ^= 1 << random.random_range(0..8);
    }
    if mutation_count == 1 {
        bytes.truncate(random.random_range(0..bytes.len()));
    }
    bytes
}

#[tokio::test]
async fn agree_with_the_reference_parser_on_mutated_streams() {
    for seed in 0..2000 {
        let bytes = generate_stream(&mut StdRng::seed_from_u64(seed));
        let (expected_payloads, is_oversized) = split_frames(&bytes);
        let mut source = ChunkedSource::new(bytes.clone(), seed);
        let mut reader = FrameReader::new(&mut source, MAX_FRAME_BYTES);
        for expected in expected_payloads {
            assert!(reader.read_frame().await.unwrap() == expected, "seed {seed}");
        }
        match reader.read_frame().await.unwrap_err() {
            TransportError::FrameTooLarge { .. } => assert!(is_oversized, "seed {seed}"),
            TransportError::Closed => assert!(!is_oversized, "seed {seed}"),
            error => panic!("seed {seed}: {error}"),
        }
        assert!(source.max_offered_bytes <= (2 * bytes.len()).max(4096), "seed {seed}");
    }
}

#[tokio::test]
async fn allocate_nothing_for_an_announced_length() {
    let mut source = ChunkedSource::new([&(1u32 << 30).to_le_bytes()[..], b"partial"].concat(), 0);
    let result = FrameReader::new(&mut source, usize::MAX).wait_for_frame().await;
    assert!(matches!(result, Err(TransportError::Closed)));
    assert!(source.max_offered_bytes <= 4096);
}

#[tokio::test(start_paused = true)]
async fn time_out_a_frame_that_arrives_one_byte_at_a_time() {
    let (mut sink, source) = duplex(64);
    tokio::spawn(async move {
        for byte in build_frame(&[0; 1000]) {
            _ = sink.write_all(&[byte]).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
    let result = FrameReader::new(source, MAX_FRAME_BYTES).wait_for_frame().await;
    assert!(matches!(result, Err(TransportError::Timeout { .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn keep_an_idle_connection_open() {
    let (mut sink, source) = duplex(64);
    let mut reader = FrameReader::new(source, MAX_FRAME_BYTES);
    tokio::spawn(async move {
        for _ in 0..2 {
            sink.write_all(&[1, 0]).await.unwrap();
            tokio::time::sleep(Duration::from_secs(1)).await;
            sink.write_all(&[0, 0, 7]).await.unwrap();
            tokio::time::sleep(Duration::from_secs(3600)).await;
        }
    });
    for _ in 0..2 {
        assert_eq!(reader.read_message::<u8>().await.unwrap(), 7);
    }
}

#[tokio::test]
async fn coalesce_queued_frames_into_one_write() {
    let (sender, writer) = create_frame_queue(1024);
    let (sink, mut source) = duplex(1024);
    (0..100u8).for_each(|message| assert_eq!(sender.send_message(&message), Ok(5)));
    tokio::spawn(writer.write_frames(sink));
    assert_eq!(source.read(&mut [0; 1024]).await.unwrap(), 500);
}

#[tokio::test]
async fn refuse_messages_until_the_remote_end_reads() {
    let (sender, writer) = create_frame_queue(10);
    let (sink, mut source) = duplex(1);
    let writer = tokio::spawn(writer.write_frames(sink));
    assert_eq!([sender.send_message(&1u8), sender.send_message(&2u8)], [Ok(5), Ok(5)]);
    tokio::task::yield_now().await;
    assert_eq!(sender.send_message(&3u8), Err(SendError::Full));

    let mut bytes = [0; 10];
    let (capacity, read) = tokio::join!(sender.wait_for_capacity(), source.read_exact(&mut bytes));
    assert_eq!((capacity, read.unwrap()), (Ok(()), 10));

    drop(source);
    sender.send_message(&4u8).unwrap();
    assert!(writer.await.unwrap().is_err());
    assert_eq!(sender.send_message(&5u8), Err(SendError::Closed));
    assert_eq!(sender.wait_for_capacity().await, Err(SendError::Closed));
}

#[tokio::test]
async fn sleep_to_the_new_deadline_after_a_cancelled_sleep() {
    let mut timer = PreciseTimer::new().unwrap();
    for cancelled_delay in [Duration::from_millis(2), Duration::from_secs(3600)] {
        let cancelled = timer.sleep_until(read_monotonic_clock() + cancelled_delay);
        tokio::select! { biased; _ = cancelled => {}, () = async {} => {} }
        let deadline = read_monotonic_clock() + Duration::from_millis(10);
        tokio::time::timeout(Duration::from_secs(60), timer.sleep_until(deadline)).await.unwrap().unwrap();
        assert!(read_monotonic_clock() >= deadline);
    }
}

#[test]
fn bound_the_unwritten_bytes_of_all_queues_of_a_budget() {
    const LIMIT_BYTES: usize = 4 << 20;
    let (budget, message) = (MemoryAccount::with_limit(2 * LIMIT_BYTES), "x".repeat(128 << 10));
    // The second iteration requires that closed queues have released their bytes.
    for _ in 0..2 {
        let queues = Vec::from_iter((0..100).map(|_| create_counted_frame_queue(LIMIT_BYTES / 2, &budget)));
        let message_counts = Vec::from_iter(
            queues
                .iter()
                .map(|(sender, _)| std::iter::from_fn(|| sender.send_message(&message).ok()).count()),
        );
        assert_eq!([0, 1, 10, 99].map(|index| message_counts[index]), [16, 16, 1, 0]);
        assert!(message_counts.iter().sum::<usize>() * message.len() < 5 * LIMIT_BYTES / 2);
        queues[99].0.send_message("small").unwrap();
        queues[99].0.force_message(&message).unwrap();
    }
}

#[tokio::test]
async fn release_the_budget_of_written_frames() {
    let ((sender, writer), message) =
        (create_counted_frame_queue(usize::MAX, &MemoryAccount::with_limit(2)), "x".repeat(128 << 10));
    sender.send_message(&message).unwrap();
    assert_eq!(sender.send_message(&message), Err(SendError::Full));
    tokio::spawn(writer.write_frames(tokio::io::sink()));
    sender.wait_for_capacity().await.unwrap();
    sender.send_message(&message).unwrap();
}

#[tokio::test(start_paused = true)]
async fn close_stalled_queue_only_while_its_budget_is_nearly_exhausted() {
    for (size_kib, kib_per_s, is_closed) in
        [(800, 0, true), (800, 50, true), (700, 0, false), (800, 100, false)]
    {
        let (budget, started_at) = (MemoryAccount::with_limit(2 << 20), tokio::time::Instant::now());
        let count_delivered_bytes = move || (1000 + started_at.elapsed().as_secs() * kib_per_s) << 10;
        let [(sender, _source), (short_sender, _short_source)] = [size_kib, 8].map(|size_kib| {
            let ((sender, writer), (sink, source)) =
                (create_counted_frame_queue(usize::MAX, &budget), duplex(1 << 10));
            sender.send_message(&"x".repeat(size_kib << 10)).unwrap();
            tokio::spawn(async move {
                writer.write_paced_frames(sink, || None, count_delivered_bytes, &Default::default()).await
            });
            (sender, source)
        });
        tokio::time::sleep(Duration::from_secs(7)).await;
        assert_eq!(sender.is_closed(), is_closed, "size_kib={size_kib}, kib_per_s={kib_per_s}");
        assert!(!short_sender.is_closed());
    }
}

#[tokio::test]
async fn skip_only_large_requests_while_their_account_is_exhausted() {
    let (account, mut bytes) = (MemoryAccount::with_limit(1 << 20), Vec::new());
    let sizes = [200 << 10, 10, 300 << 10, 400 << 10, 15 << 10];
    for (id, size_bytes) in (0u64..).zip(sizes) {
        zonemeta_transport::encode_frame(&(id, "x".repeat(size_bytes)), &mut bytes);
    }
    for (other_bytes, expected) in [(0, [true; 5]), (1 << 20, [false, true, false, false, true])] {
        for seed in 0..20 {
            let (_other, mut reservation) = (account.reserve_bytes(other_bytes), account.reserve_bytes(0));
            let mut reader = FrameReader::new(ChunkedSource::new(bytes.clone(), seed), MAX_FRAME_BYTES);
            for (id, is_received) in (0u64..).zip(expected) {
                let refused_id = reader.wait_for_request(&mut reservation).await.unwrap();
                assert_eq!(refused_id, (!is_received).then_some(id), "seed={seed}");
                if is_received {
                    let ((received_id, text), _) = reader.take_message::<(u64, String)>().unwrap().unwrap();
                    assert_eq!((received_id, text.len()), (id, sizes[id as usize]));
                }
            }
            assert!(matches!(reader.wait_for_request(&mut reservation).await, Err(TransportError::Closed)));
            assert_eq!(reservation.get_size_bytes(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refuse_a_stalled_request_only_while_its_account_is_short() {
    let mut bytes = Vec::new();
    zonemeta_transport::encode_frame(&(7u64, "x".repeat(900 << 10)), &mut bytes);
    for (limit_bytes, kib_per_s, expected_id) in
        [(1 << 20, 1, Some(7)), (1 << 20, 100, None), (2 * MAX_FRAME_BYTES + (1 << 20), 1, None)]
    {
        let (account, (mut sink, source)) = (MemoryAccount::with_limit(limit_bytes), duplex(1 << 20));
        let (mut reader, mut reservation) =
            (FrameReader::new(source, MAX_FRAME_BYTES), account.reserve_bytes(0));
        let send_chunks = async {
            let (prefix, suffix) = bytes.split_at(32 << 10);
            for chunk in [prefix].into_iter().chain(suffix.chunks(kib_per_s << 10)).take(8) {
                tokio::io::AsyncWriteExt::write_all(&mut sink, chunk).await.unwrap();
                tokio::time::sleep(Duration::from_millis(900)).await;
            }
        };
        let refused_id = tokio::select! {
            result = reader.wait_for_request(&mut reservation) => result.unwrap(),
            () = send_chunks => None,
        };
        assert_eq!(refused_id, expected_id, "limit_bytes={limit_bytes}, kib_per_s={kib_per_s}");
        assert_eq!(account.get_used_bytes() == 0, expected_id.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn close_further_stalled_queues_of_a_caller_sooner() {
    let (budget, stalls) = (MemoryAccount::with_limit(2 << 20), Default::default());
    for expected_ms in [3000, 200] {
        let ((sender, writer), (sink, _source)) =
            (create_counted_frame_queue(usize::MAX, &budget), duplex(1 << 10));
        sender.send_message(&"x".repeat(800 << 10)).unwrap();
        let started_at = tokio::time::Instant::now();
        writer.write_paced_frames(sink, || None, || 0, &stalls).await.unwrap_err();
        assert_eq!(started_at.elapsed().as_millis(), expected_ms);
    }
}

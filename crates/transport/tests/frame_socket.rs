//! Non-blocking sockets in a poller.

use std::io::Write;
use std::time::Duration;

use tokio::net::TcpListener;
use zonemeta_protocol::{Hello, MonotonicTime, codec};
use zonemeta_transport::*;

const HELLO: Hello = Hello::new(None, None);
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns both ends of a connection whose dialer sent `bytes` in one write with its `Hello`.
async fn accept_after_bytes(bytes: &[u8]) -> (std::net::TcpStream, FrameSocket) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut dialer = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut greeting = Vec::new();
    encode_frame(&HELLO, &mut greeting);
    dialer.write_all(&[&greeting, bytes].concat()).unwrap();
    (
        dialer,
        accept_handshake(listener.accept().await.unwrap().0, &HELLO, None)
            .await
            .unwrap()
            .into_frame_socket()
            .unwrap(),
    )
}

#[tokio::test]
async fn keep_the_frames_that_follow_a_hello_and_time_out_a_partial_one() {
    let (_dialer, mut socket) = accept_after_bytes(&[1, 0, 0, 0, 7, 2, 0, 0, 0, 8]).await;
    assert_eq!(socket.take_frame().unwrap(), Some(&[7][..]));
    assert_eq!(socket.take_frame().unwrap(), None);
    let results = [1, 20, 21].map(|time_s| socket.check_partial_frame(MonotonicTime(time_s * 1_000_000_000)));
    assert!(matches!(results, [Ok(()), Ok(()), Err(TransportError::Timeout { .. })]), "{results:?}");
}

#[tokio::test]
async fn resume_a_blocked_write_on_events_alone() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, options) = (listener.local_addr().unwrap().to_string(), DialOptions::default());
    let accepted =
        async { accept_handshake(listener.accept().await?.0, &HELLO, None).await?.into_frame_socket() };
    let (mut receiver, mut sender) =
        tokio::try_join!(dial_frame_socket(&address, &HELLO, &options), accepted).unwrap();
    let (mut poller, mut buffers) = (Poller::new(&Waker::new().unwrap()).unwrap(), SocketBuffers::default());
    poller.add_socket(&sender, 0).unwrap();
    poller.add_socket(&receiver, 1).unwrap();

    let (message, mut frame) = ((0..8_000_000).collect::<Vec<u32>>(), Vec::new());
    encode_frame(&message, &mut frame);
    sender.queue_frames(&frame);
    sender.write_frames(&mut buffers).unwrap();
    assert!(sender.is_write_blocked());
    let deadline = read_monotonic_clock() + TEST_TIMEOUT;
    let received: Vec<u32> = loop {
        assert!(read_monotonic_clock() < deadline, "{} bytes remain", sender.count_queued_bytes());
        for event in poller.wait_for_events(Some(deadline)).unwrap() {
            match event.token {
                0 if event.is_writable => sender.write_frames(&mut buffers).unwrap(),
                1 if event.is_readable => {
                    while receiver.receive_bytes(&mut buffers).unwrap() == Received::Part {}
                }
                _ => {}
            }
        }
        if let Some(payload) = receiver.take_frame().unwrap() {
            break codec::decode(payload).unwrap();
        }
    };
    assert!(received == message && !sender.is_write_blocked());
}

#[test]
fn end_each_wait_at_a_wakeup_or_at_the_earliest_deadline() {
    let waker = Waker::new().unwrap();
    let mut poller = Poller::new(&waker).unwrap();
    let distant_deadline = read_monotonic_clock() + TEST_TIMEOUT;
    for _ in 0..3 {
        waker.wake_poller();
        assert_eq!(poller.wait_for_events(Some(distant_deadline)).unwrap().count(), 0);
        let deadline = read_monotonic_clock() + Duration::from_millis(5);
        assert_eq!(poller.wait_for_events(Some(deadline)).unwrap().count(), 0);
        assert!((deadline..distant_deadline).contains(&read_monotonic_clock()));
    }
}

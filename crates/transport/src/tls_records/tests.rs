//! The remote end is a complete rustls connection.

use std::io::{Read, Write};
use std::sync::Arc;

use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{CipherSuite, ClientConfig, ClientConnection, RootCertStore, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::NODE_SERVER_NAME;
use crate::tls_handshake::{accept_tls, connect_tls};

const SUITES: [CipherSuite; 3] = [
    CipherSuite::TLS13_AES_256_GCM_SHA384,
    CipherSuite::TLS13_AES_128_GCM_SHA256,
    CipherSuite::TLS13_CHACHA20_POLY1305_SHA256,
];

fn build_configs(suite: CipherSuite) -> (ClientConfig, ServerConfig) {
    #[allow(deprecated, reason = "the provider of `TlsContext`")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.cipher_suites.retain(|candidate| candidate.suite() == suite);
    let provider = Arc::new(provider);
    let credentials = rcgen::generate_simple_self_signed([NODE_SERVER_NAME.to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(credentials.signing_key.serialize_der());
    let mut roots = RootCertStore::empty();
    roots.add(credentials.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let mut client = client.unwrap().with_root_certificates(roots).with_no_client_auth();
    let server = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let server = server.unwrap().with_no_client_auth();
    let mut server = server.with_single_cert(vec![credentials.cert.der().clone()], key.into()).unwrap();
    (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
    (client, server)
}

async fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let dialed = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (dialed, listener.accept().await.unwrap().0)
}

async fn connect_rustls(
    socket: TcpStream,
    config: ClientConfig,
) -> tokio_rustls::client::TlsStream<TcpStream> {
    let connector = TlsConnector::from(Arc::new(config));
    connector.connect(NODE_SERVER_NAME.try_into().unwrap(), socket).await.unwrap()
}

/// Returns a client and a server without sockets.
async fn create_mixed_pair(suite: CipherSuite) -> (ClientConnection, Box<RecordLayer>) {
    let ((client, mut server), (dialed, accepted)) = (build_configs(suite), connect_sockets().await);
    server.send_tls13_tickets = 0;
    let (client, server) = tokio::join!(connect_rustls(dialed, client), accept_tls(accepted, server.into()));
    (client.into_inner().1, server.unwrap().0.into_parts(&mut Vec::new()).unwrap().1)
}

/// Likewise.
async fn create_layer_pair() -> [Box<RecordLayer>; 2] {
    let ((client, mut server), (dialed, accepted)) = (build_configs(SUITES[0]), connect_sockets().await);
    server.send_tls13_tickets = 0;
    let streams = tokio::try_join!(connect_tls(dialed, client.into()), accept_tls(accepted, server.into()));
    <[_; 2]>::from(streams.unwrap()).map(|(stream, _)| stream.into_parts(&mut Vec::new()).unwrap().1)
}

fn take_rustls_records(client: &mut ClientConnection) -> Vec<u8> {
    let mut records = Vec::new();
    while client.write_tls(&mut records).unwrap() > 0 {}
    records
}

fn decrypt_with_rustls(client: &mut ClientConnection, mut records: &[u8]) -> Vec<u8> {
    let mut plaintext = Vec::new();
    while !records.is_empty() {
        client.read_tls(&mut records).unwrap();
        client.process_new_packets().unwrap();
        _ = client.reader().read_to_end(&mut plaintext);
    }
    plaintext
}

fn decrypt_records(layer: &mut RecordLayer, records: &[u8]) -> Result<Vec<u8>, Error> {
    let mut plaintext = Vec::new();
    let result = layer.decrypt_bytes(&mut records.to_vec(), &mut plaintext);
    result.map(|()| plaintext).map_err(|error| error.downcast().unwrap())
}

fn generate_bytes(size_bytes: usize) -> Vec<u8> {
    (0..size_bytes).map(|index| (index % 251) as u8).collect()
}

#[tokio::test]
async fn exchange_records_of_every_suite_however_the_reads_split_them() {
    for suite in SUITES {
        let (mut client, mut server) = create_mixed_pair(suite).await;
        for read_bytes in [1, 2, 5, 7, 23, 1000, MAX_CONTENT_BYTES + 22, usize::MAX] {
            let messages = [1, 300, MAX_CONTENT_BYTES, MAX_CONTENT_BYTES + 1].map(generate_bytes);
            let (mut records, mut plaintext) = (Vec::new(), Vec::new());
            for message in &messages {
                client.writer().write_all(message).unwrap();
                server.encrypt_bytes(message, &mut records).unwrap();
            }
            for received in take_rustls_records(&mut client).chunks_mut(read_bytes) {
                server.decrypt_bytes(received, &mut plaintext).unwrap();
            }
            assert!(plaintext == messages.concat(), "{suite:?} with read_bytes {read_bytes}");
            assert!(decrypt_with_rustls(&mut client, &records) == messages.concat(), "{suite:?}");
        }
    }
}

#[tokio::test]
async fn update_the_sending_key_within_the_confidentiality_limit() {
    let (mut client, mut server) = create_mixed_pair(SUITES[0]).await;
    assert_eq!(server.state.max_record_count, 1 << 24);
    server.state.max_record_count = 4;
    let sequence_numbers = [1, 2, 3, 4, 5, 6, 7].map(|byte| {
        let mut records = Vec::new();
        server.encrypt_bytes(&[byte], &mut records).unwrap();
        assert_eq!(decrypt_with_rustls(&mut client, &records), [byte]);
        server.sending_key.sequence_number
    });
    assert_eq!(sequence_numbers, [1, 2, 3, 1, 2, 3, 1]);
}

#[tokio::test]
async fn follow_and_answer_the_key_updates_of_the_remote_end() {
    for suite in SUITES {
        let (mut client, mut server) = create_mixed_pair(suite).await;
        for _ in 0..2 * MAX_CONTROL_RECORD_COUNT {
            client.refresh_traffic_keys().unwrap();
            client.writer().write_all(b"request").unwrap();
            assert_eq!(decrypt_records(&mut server, &take_rustls_records(&mut client)).unwrap(), b"request");
            let mut records = Vec::new();
            [b"a", b"b"].iter().for_each(|bytes| server.encrypt_bytes(*bytes, &mut records).unwrap());
            assert_eq!(decrypt_with_rustls(&mut client, &records), b"ab");
            assert_eq!(server.sending_key.sequence_number, 2);
        }
    }
}

#[tokio::test]
async fn return_no_plaintext_of_a_changed_replayed_or_reordered_record() {
    let [mut client, mut server] = create_layer_pair().await;
    let [first, second] = [b"a", b"b"].map(|bytes| {
        let mut record = Vec::new();
        client.encrypt_bytes(bytes, &mut record).unwrap();
        record
    });
    let mut decrypt_from_start = |records: &[u8]| {
        (server.receiving_key.sequence_number, server.state.partial_record) = (0, Vec::new());
        decrypt_records(&mut server, records)
    };
    assert_eq!(decrypt_from_start(&[&first[..], &second].concat()).unwrap(), b"ab");
    assert_eq!(decrypt_from_start(&second), Err(Error::DecryptError));
    assert_eq!(decrypt_from_start(&first.repeat(2)), Err(Error::DecryptError));
    assert_eq!(decrypt_from_start(&[23, 3, 3, 0, 0]), Err(Error::DecryptError));
    assert_eq!(decrypt_from_start(&[23, 3, 3, 0x41, 1]), Err(Error::PeerSentOversizedRecord));
    assert_eq!(decrypt_from_start(&[21, 3, 3, 0, 2, 1, 0]), Err(InvalidMessage::InvalidContentType.into()));
    for bit_index in 0..8 * first.len() {
        let mut record = first.clone();
        record[bit_index / 8] ^= 1 << (bit_index % 8);
        // A larger size leaves the record incomplete.
        assert_eq!(decrypt_from_start(&record).unwrap_or_default(), [], "bit {bit_index}");
    }
}

#[tokio::test]
async fn accept_only_valid_sequences_of_authentic_records() {
    use ContentType::{Alert, ApplicationData, ChangeCipherSpec, Handshake};
    let (padding, data) = (ContentType::Unknown(0), (ApplicationData, &b"a"[..]));
    let oversized_content = vec![1; MAX_CONTENT_BYTES + 1];
    let empty_records = [(ApplicationData, &[][..]); MAX_CONTROL_RECORD_COUNT as usize + 1];
    let cases: [(&[_], Option<&[u8]>); _] = [
        (&[(padding, &[b'a', 0, 23, 0, 0][..])], Some(b"a\0")),
        (&[(padding, &[0, 0])], None),
        (&[(ApplicationData, &oversized_content)], None),
        (&empty_records[1..], Some(b"")),
        (&empty_records, None),
        (&[data, (Alert, &CLOSE_NOTIFY_ALERT), data], Some(b"a")),
        (&[(Alert, &[1, 90]), data], Some(b"a")),
        (&[(Alert, &[2, 48])], None),
        (&[(Alert, &[1])], None),
        (&[(ChangeCipherSpec, &[1])], None),
        (&[(Handshake, &[])], None),
        (&[(Handshake, &[24, 0]), (Handshake, &[0, 1, 0])], Some(b"")),
        (&[(Handshake, &[24, 0]), data], None),
        (&[(Handshake, &[24, 0, 0, 1, 2])], None),
        (&[(Handshake, &[24, 0, 0, 1, 0, 24])], None),
        // The data has the previous key.
        (&[(Handshake, &KEY_UPDATE_MESSAGE), data], None),
        // Only a server sends tickets.
        (&[(Handshake, &[4, 0, 0, 1, 0])], None),
    ];
    for (index, (contents, expected)) in cases.into_iter().enumerate() {
        let ([mut client, mut server], mut records) = (create_layer_pair().await, Vec::new());
        contents.iter().for_each(|&(kind, content)| client.encrypt_record(kind, content, &mut records));
        assert_eq!(decrypt_records(&mut server, &records).ok().as_deref(), expected, "case {index}");
    }
}

#[tokio::test]
async fn echo_through_a_server_that_fragments_its_messages_and_sends_tickets() {
    let ((client, mut server), (dialed, accepted)) = (build_configs(SUITES[0]), connect_sockets().await);
    server.max_fragment_size = Some(64);
    tokio::spawn(async move {
        let stream = TlsAcceptor::from(Arc::new(server)).accept(accepted).await.unwrap();
        let (mut reader, mut writer) = tokio::io::split(stream);
        tokio::io::copy(&mut reader, &mut writer).await.unwrap();
        writer.shutdown().await.unwrap();
    });
    let (mut reader, mut writer) = tokio::io::split(connect_tls(dialed, client.into()).await.unwrap().0);
    let (sent, mut received) = (generate_bytes(8 << 20), Vec::new());
    let send_bytes = async {
        assert_eq!(writer.write_vectored(&[&sent[..1], &sent[1..3]].map(io::IoSlice::new)).await?, 3);
        writer.write_all(&sent[3..]).await?;
        writer.shutdown().await
    };
    tokio::try_join!(send_bytes, reader.read_to_end(&mut received)).unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn return_the_data_that_follows_the_handshake_and_report_a_truncation() {
    for is_truncated in [false, true] {
        let ((client, mut server), (dialed, accepted)) = (build_configs(SUITES[0]), connect_sockets().await);
        server.send_tls13_tickets = 0;
        let send_request = async {
            let mut stream = connect_rustls(dialed, client).await;
            stream.write_all(b"request").await.unwrap();
            if !is_truncated {
                stream.shutdown().await.unwrap();
            }
        };
        let ((), stream) = tokio::join!(send_request, accept_tls(accepted, server.into()));
        let mut received = Vec::new();
        let result = stream.unwrap().0.read_to_end(&mut received).await;
        assert_eq!(received, b"request");
        assert_eq!(
            result.err().map(|error| error.kind()),
            is_truncated.then_some(io::ErrorKind::UnexpectedEof)
        );
    }
}

#[tokio::test]
async fn answer_an_invalid_record_with_a_fatal_alert() {
    for (record, expected) in [
        ([23, 3, 3, 0, 0], AlertDescription::BadRecordMac),
        ([23, 3, 3, 0x41, 1], AlertDescription::RecordOverflow),
        ([22, 3, 3, 0, 0], AlertDescription::UnexpectedMessage),
    ] {
        let ((client, server), (dialed, accepted)) = (build_configs(SUITES[0]), connect_sockets().await);
        let (mut client, server) =
            tokio::join!(connect_rustls(dialed, client), accept_tls(accepted, server.into()));
        let mut server = server.unwrap().0;
        client.get_mut().0.write_all(&record).await.unwrap();
        server.read_u8().await.unwrap_err();
        server.shutdown().await.unwrap();
        let error: Error = client.read_u8().await.unwrap_err().downcast().unwrap();
        assert_eq!(error, Error::AlertReceived(expected));
    }
}

#[tokio::test]
async fn return_the_read_error_from_into_parts_if_its_alert_is_unwritten() {
    let ((client, server), (dialed, accepted)) = (build_configs(SUITES[0]), connect_sockets().await);
    let streams = tokio::try_join!(connect_tls(dialed, client.into()), accept_tls(accepted, server.into()));
    let ((client, _), (mut server, _)) = streams.unwrap();
    let ((mut socket, mut layer), mut records) = (client.into_parts(&mut Vec::new()).unwrap(), Vec::new());
    layer.encrypt_bytes(b"a", &mut records).unwrap();
    records.extend([23, 3, 3, 0, 0]);
    socket.write_all(&records).await.unwrap();
    // Every write then fails, as after a reset.
    server.socket.shutdown().await.unwrap();
    assert_eq!(server.read_u8().await.unwrap(), b'a');
    let error: Error = server.into_parts(&mut Vec::new()).err().unwrap().downcast().unwrap();
    assert_eq!(error, Error::DecryptError);
}

#[tokio::test]
async fn send_the_alert_of_a_failed_handshake() {
    let ((client, _), (_, server)) = (build_configs(SUITES[0]), build_configs(SUITES[1]));
    let (dialed, accepted) = connect_sockets().await;
    let (client, _) = tokio::join!(connect_tls(dialed, client.into()), accept_tls(accepted, server.into()));
    let error: Error = client.err().unwrap().downcast().unwrap();
    assert_eq!(error, Error::AlertReceived(AlertDescription::HandshakeFailure));
}

#[tokio::test]
async fn bound_the_buffer_of_a_handshake_message_in_tiny_records() {
    let ((_, server), (mut dialed, accepted)) = (build_configs(SUITES[0]), connect_sockets().await);
    let records = [vec![22, 3, 1, 0, 4, 1, 0, 0xff, 0], [22, 3, 1, 0, 1, 0].repeat(30_000)].concat();
    let (_, result) = tokio::join!(dialed.write_all(&records), accept_tls(accepted, server.into()));
    assert_eq!(result.err().unwrap().to_string(), "a TLS handshake message exceeds 65536 bytes");
}

#[tokio::test]
async fn decrypt_frames_before_a_record_end_without_the_later_bytes() {
    let ([sender, mut receiver], (dialed, mut accepted)) =
        (create_layer_pair().await, connect_sockets().await);
    let hello = zonemeta_protocol::Hello::new(None, None);
    let mut socket = crate::FrameSocket::new(
        dialed.into_std().unwrap(),
        Some(sender),
        crate::frame_buffer::FrameBuffer::new(0),
        hello,
        crate::Role::Node,
    );
    let plaintext = generate_bytes(5000);
    socket.queue_frames(&plaintext[..30]);
    socket.end_record();
    socket.queue_frames(&plaintext[30..]);
    socket.write_frames(&mut Default::default()).unwrap();
    drop(socket);
    let mut records = Vec::new();
    accepted.read_to_end(&mut records).await.unwrap();
    assert_eq!(decrypt_records(&mut receiver, &records[..100]).unwrap(), plaintext[..30]);
    assert_eq!(decrypt_records(&mut receiver, &records[100..]).unwrap(), plaintext[30..]);
}

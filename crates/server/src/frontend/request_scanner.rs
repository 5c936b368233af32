//! Follows the bytes that an HTTP connection receives, to measure what hyper holds before it yields a request.

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_FRAME: u8 = 1;
const CONTINUATION_FRAME: u8 = 9;
const END_HEADERS_FLAG: u8 = 4;

pub(super) enum RequestScanner {
    /// The number of bytes so far, which match [`HTTP2_PREFACE`].
    Preface(usize),
    Http1(HeadScanner),
    Http2(FrameScanner),
}

#[derive(Default)]
pub(super) struct HeadScanner {
    /// The bytes since the latest response. `None` during a request.
    head_bytes: Option<usize>,
    /// hyper keeps the buffer of its longest incomplete head.
    max_head_bytes: usize,
}

#[derive(Default)]
pub(super) struct FrameScanner {
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    remaining_payload_bytes: usize,
    /// The announced size of the frames of a header block that has not ended.
    block_bytes: usize,
    is_block_continued: bool,
    stream_id: [u8; 4],
    /// The frames that were for another stream than their predecessor.
    stream_switch_count: usize,
}

impl RequestScanner {
    pub fn is_http2(&self) -> bool {
        matches!(self, RequestScanner::Http2(_))
    }

    /// Call before each read.
    pub fn start_read(&mut self) {
        if let RequestScanner::Http1(scanner) = self {
            scanner.max_head_bytes = scanner.max_head_bytes.max(scanner.head_bytes.unwrap_or(0));
        }
    }

    pub fn scan_bytes(&mut self, bytes: &[u8]) {
        match self {
            RequestScanner::Preface(length) => {
                let (prefix, suffix) = bytes.split_at(bytes.len().min(HTTP2_PREFACE.len() - *length));
                if !HTTP2_PREFACE[*length..].starts_with(prefix) {
                    *self = RequestScanner::Http1(HeadScanner {
                        head_bytes: Some(bytes.len()),
                        max_head_bytes: 0,
                    });
                    return;
                }
                *length += prefix.len();
                if *length == HTTP2_PREFACE.len() {
                    *self = RequestScanner::Http2(FrameScanner::default());
                    self.scan_bytes(suffix);
                }
            }
            RequestScanner::Http1(scanner) => {
                scanner.head_bytes = scanner.head_bytes.map(|size| size + bytes.len())
            }
            RequestScanner::Http2(scanner) => scanner.scan_frames(bytes),
        }
    }

    /// For HTTP/1, which has one request at a time.
    pub fn set_request_active(&mut self, is_active: bool) {
        if let RequestScanner::Http1(scanner) = self {
            scanner.head_bytes = (!is_active).then_some(0);
        }
    }

    /// Returns the size of the headers for which hyper has buffers.
    pub fn count_header_bytes(&self) -> usize {
        match self {
            RequestScanner::Http1(scanner) => scanner.max_head_bytes,
            RequestScanner::Http2(scanner)
                if scanner.is_block_continued || scanner.remaining_payload_bytes > 0 =>
            {
                scanner.block_bytes
            }
            _ => 0,
        }
    }

    /// Returns an upper bound on the streams that have received frames since the previous call.
    pub fn take_stream_count(&mut self) -> usize {
        match self {
            RequestScanner::Http2(scanner) => std::mem::take(&mut scanner.stream_switch_count),
            _ => 0,
        }
    }
}

impl FrameScanner {
    fn scan_frames(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped_bytes = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= skipped_bytes;
            bytes = &bytes[skipped_bytes..];
            let length = bytes.len().min(FRAME_HEADER_BYTES - self.header_length);
            self.header[self.header_length..][..length].copy_from_slice(&bytes[..length]);
            (self.header_length, bytes) = (self.header_length + length, &bytes[length..]);
            if self.header_length < FRAME_HEADER_BYTES {
                return;
            }
            let [high, middle, low, frame_type, flags, stream_id @ ..] = self.header;
            let payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
            (self.header_length, self.remaining_payload_bytes) = (0, payload_bytes);
            self.stream_switch_count +=
                usize::from(std::mem::replace(&mut self.stream_id, stream_id) != stream_id);
            self.block_bytes = match frame_type {
                HEADERS_FRAME => payload_bytes,
                CONTINUATION_FRAME => self.block_bytes + payload_bytes,
                _ => 0,
            };
            self.is_block_continued = self.block_bytes > 0 && flags & END_HEADERS_FLAG == 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(frame_type: u8, flags: u8, stream_id: u8, size_bytes: u8) -> Vec<u8> {
        [&[0, 0, size_bytes, frame_type, flags, 0, 0, 0, stream_id][..], &vec![1; size_bytes.into()]].concat()
    }

    #[test]
    fn measure_an_incomplete_header_block_across_any_read_boundary() {
        let bytes = [
            HTTP2_PREFACE.to_vec(),
            encode_frame(HEADERS_FRAME, END_HEADERS_FLAG, 1, 20),
            encode_frame(0, 0, 1, 50),
            encode_frame(HEADERS_FRAME, 0, 3, 100),
            encode_frame(CONTINUATION_FRAME, 0, 3, 200),
        ];
        for read_bytes in 1..60 {
            let mut scanner = RequestScanner::Preface(0);
            bytes.concat().chunks(read_bytes).for_each(|chunk| scanner.scan_bytes(chunk));
            assert_eq!((scanner.count_header_bytes(), scanner.take_stream_count()), (300, 2));
            scanner.scan_bytes(&encode_frame(CONTINUATION_FRAME, END_HEADERS_FLAG, 3, 1));
            assert_eq!(scanner.count_header_bytes(), 0);
        }
    }

    #[test]
    fn measure_the_longest_incomplete_head_and_no_body() {
        let mut scanner = RequestScanner::Preface(0);
        for (size_bytes, is_active, expected_bytes) in
            [(9000, true, 0), (9000, false, 0), (5000, false, 0), (1, true, 5000)]
        {
            scanner.start_read();
            scanner.scan_bytes(&vec![b'x'; size_bytes]);
            if size_bytes != 5000 {
                scanner.set_request_active(is_active);
            }
            assert_eq!(scanner.count_header_bytes(), expected_bytes);
        }
    }
}

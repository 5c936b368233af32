//! An S3 server in memory, whose requests a test can fail, delay and repeat.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use super::*;

pub const LOCATION: &str = "s3://backups/photos";

#[derive(Clone)]
pub struct Request {
    pub method: String,
    pub key: String,
    query: BTreeMap<String, String>,
    headers: BTreeMap<String, String>,
    body: Vec<u8>,
}

pub enum Fault {
    None,
    /// The status of a request that is not executed.
    Reject(u16),
    /// The request is executed, and gets status 500.
    LoseResponse,
    IgnoreCondition,
    /// The request is executed without the last byte of its body.
    TruncateBody,
}

#[derive(Default)]
pub struct State {
    pub objects: BTreeMap<String, Vec<u8>>,
    pub requests: Vec<Request>,
}

pub struct FakeS3 {
    endpoint: String,
    pub state: Arc<Mutex<State>>,
}

impl FakeS3 {
    /// `choose_fault` may block, which delays only its request.
    pub fn start(choose_fault: impl Fn(&Request) -> Fault + Send + Sync + 'static) -> FakeS3 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server =
            FakeS3 { endpoint: format!("http://{}", listener.local_addr().unwrap()), state: Arc::default() };
        let (state, choose_fault) = (server.state.clone(), Arc::new(choose_fault));
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (state, choose_fault) = (state.clone(), choose_fault.clone());
                std::thread::spawn(move || serve_connection(&stream, &state, &*choose_fault));
            }
        });
        server
    }

    pub fn build_command(&self, cluster: &DevCluster, line: &str) -> Command {
        super::s3::build_s3_command(&self.endpoint, cluster, &format!("{line} --json --timeout 100s"))
    }

    /// Executes every earlier request again, the first one last.
    pub fn repeat_requests(&self) {
        let mut state = self.state.lock().unwrap();
        state.requests.clone().iter().rev().for_each(|request| _ = state.execute_request(request));
    }
}

fn serve_connection(
    mut stream: &TcpStream,
    state: &Mutex<State>,
    choose_fault: &dyn Fn(&Request) -> Fault,
) -> Option<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let mut request = read_request(&mut reader)?;
        let fault = choose_fault(&request);
        if matches!(fault, Fault::IgnoreCondition) {
            request.headers.remove("if-none-match");
        } else if matches!(fault, Fault::TruncateBody) {
            request.body.pop();
        }
        let mut state = state.lock().unwrap();
        let (status, headers, body) = match fault {
            Fault::Reject(status) => (status, String::new(), Vec::new()),
            Fault::LoseResponse => (500, String::new(), state.execute_request(&request).2),
            _ => state.execute_request(&request),
        };
        state.requests.push(request);
        drop(state);
        let head = format!(
            "HTTP/1.1 {status} \r\nContent-Length: {}\r\nETag: \"0\"\r\nLast-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n{headers}\r\n",
            body.len()
        );
        stream.write_all(&[head.as_bytes(), &body].concat()).ok()?;
    }
}

fn read_request(reader: &mut BufReader<&TcpStream>) -> Option<Request> {
    let lines = Vec::from_iter(reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let (method, target) = lines.first()?.rsplit_once(' ')?.0.split_once(' ')?;
    let url = reqwest::Url::parse(&format!("http://localhost{target}")).ok()?;
    let headers = lines[1..].iter().filter_map(|line| line.split_once(": "));
    let headers = BTreeMap::from_iter(headers.map(|(name, value)| (name.to_lowercase(), value.to_owned())));
    let mut body = vec![0; headers.get("content-length").map_or(0, |length| length.parse().unwrap())];
    reader.read_exact(&mut body).ok()?;
    let key = url.path().strip_prefix("/backups/").unwrap_or_default().to_owned();
    Some(Request {
        method: method.to_owned(),
        key,
        query: url.query_pairs().into_owned().collect(),
        headers,
        body,
    })
}

impl State {
    /// Returns the status, further header lines and the body.
    fn execute_request(&mut self, request: &Request) -> (u16, String, Vec<u8>) {
        let stored = self.objects.get(&request.key);
        let (status, body) = match &request.method[..] {
            "PUT" if stored.is_some() && request.headers.contains_key("if-none-match") => (412, Vec::new()),
            "PUT" => {
                self.objects.insert(request.key.clone(), request.body.clone());
                (200, Vec::new())
            }
            "POST" => (200, self.delete_objects(&String::from_utf8_lossy(&request.body)).into()),
            _ if request.query.contains_key("list-type") => (200, self.list_objects(&request.query).into()),
            _ => stored.map_or((404, Vec::new()), |bytes| (200, bytes.clone())),
        };
        let Some(range) = request.headers.get("range").filter(|_| status == 200) else {
            return (status, String::new(), body);
        };
        let (first, last) = range.trim_start_matches("bytes=").split_once('-').unwrap();
        let header = format!("Content-Range: bytes {first}-{last}/{}\r\n", body.len());
        (206, header, body[first.parse::<usize>().unwrap()..=last.parse().unwrap()].to_vec())
    }

    fn delete_objects(&mut self, body: &str) -> String {
        let keys = body.split("<Key>").filter_map(|text| Some(text.split_once("</Key>")?.0));
        let elements = String::from_iter(keys.map(|key| {
            self.objects.remove(key);
            format!("<Deleted><Key>{key}</Key></Deleted>")
        }));
        format!("<DeleteResult>{elements}</DeleteResult>")
    }

    fn list_objects(&self, query: &BTreeMap<String, String>) -> String {
        let prefix = query.get("prefix").map_or("", |prefix| prefix);
        let keys = self
            .objects
            .keys()
            .filter(|key| key.starts_with(prefix) && Some(*key) > query.get("start-after"));
        let format_element = |key: &String| match key[prefix.len()..].split_once('/') {
            Some((name, _)) if query.contains_key("delimiter") => {
                format!("<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
            }
            _ => format!(
                "<Contents><Key>{key}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
                self.objects[key].len()
            ),
        };
        let elements = std::collections::BTreeSet::from_iter(keys.map(format_element));
        format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(elements))
    }
}

use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use serde::Deserialize;
use tempfile::TempDir;
use zonemeta_testbed::{Environment, Fault, Namespaces, Testbed, TestbedSettings, enter_namespaces};

pub const STAND_IN: &str = env!("CARGO_BIN_EXE_testbed-stand-in");
const TIMEOUT: Duration = Duration::from_secs(60);
/// How long a test observes that no packet arrives.
pub const SILENCE_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Deserialize)]
pub struct Workload {
    #[serde(default)]
    pub environment: Environment,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

pub struct Fixture {
    pub testbed: Testbed,
    pub directory: TempDir,
}

impl Fixture {
    pub fn start(node_count: usize, workload: &str) -> Self {
        Self::start_in(enter_namespaces().unwrap(), node_count, workload)
    }

    pub fn start_in(namespaces: Namespaces, node_count: usize, workload: &str) -> Self {
        let Workload { environment, faults } = toml::from_str(workload).unwrap();
        let directory = create_directory();
        let settings = TestbedSettings {
            image_directory: None,
            credentials_directory: None,
            spare_node_count: 0,
            program: STAND_IN.into(),
            node_count,
            cores_per_node: 1,
            base_port: None,
            output_directory: directory.path().into(),
            environment,
            faults,
        };
        let fixture = Self { testbed: Testbed::start(namespaces, settings).unwrap(), directory };
        (0..node_count).for_each(|index| drop(fixture.connect_node(index)));
        fixture
    }

    /// Returns whether `field` is enforced, and asserts that this requires root.
    pub fn check_enforced(&self, field: &str) -> bool {
        let entry = self.testbed.get_unenforced().iter().find(|entry| entry.field == field);
        if let Some(entry) = entry {
            assert!(std::env::var_os("ZONEMETA_REQUIRE_ENFORCEMENT").is_none(), "unenforced: {entry}");
            eprintln!("unenforced: {entry}");
        } else {
            assert!(rustix::process::geteuid().is_root(), "{field} is not listed as unenforced without root");
        }
        entry.is_none()
    }

    /// Applies the faults with `at_s = 0`.
    pub fn apply_faults(&self) {
        self.testbed.start_faults(Instant::now()).unwrap();
        self.testbed.stop_faults().unwrap();
    }

    pub fn connect_node(&self, index: usize) -> TcpStream {
        let mut stream = None;
        wait_until("the node accepts a connection", || {
            stream = TcpStream::connect(self.testbed.get_nodes()[index].address).ok();
            stream.is_some()
        });
        stream.unwrap()
    }

    pub fn query_node(&self, index: usize, command: &str) -> String {
        send_command(&self.connect_node(index), command, TIMEOUT).unwrap()
    }

    /// Asserts that `command` succeeds, and returns its duration in seconds.
    pub fn run_command(&self, index: usize, command: &str) -> f64 {
        let start = Instant::now();
        assert_eq!(self.query_node(index, command), "ok", "node index {index}: {command}");
        start.elapsed().as_secs_f64()
    }
}

/// `/tmp` may be a tmpfs, whose pages would count toward the nodes' memory limits.
pub fn create_directory() -> TempDir {
    tempfile::tempdir_in(std::fs::canonicalize(env!("CARGO_TARGET_TMPDIR")).unwrap()).unwrap()
}

pub fn send_command(mut stream: &TcpStream, command: &str, timeout: Duration) -> io::Result<String> {
    stream.write_all(format!("{command}\n").as_bytes())?;
    read_response(stream, timeout)
}

/// Returns an empty string at the end of the stream.
pub fn read_response(stream: &TcpStream, timeout: Duration) -> io::Result<String> {
    stream.set_read_timeout(Some(timeout))?;
    let mut response = String::new();
    BufReader::new(stream).read_line(&mut response)?;
    Ok(response.trim_end().to_owned())
}

pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out after {TIMEOUT:?} waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

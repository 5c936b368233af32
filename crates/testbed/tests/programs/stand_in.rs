//! `node --config FILE` stands in for a node: it executes one command per line of each TCP
//! connection and answers with one line. `host DIRECTORY IOPS` runs a testbed until its input ends.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use zonemeta_testbed::{Testbed, TestbedSettings, enter_namespaces};

static RECEIVED_TAGS: Mutex<Vec<String>> = Mutex::new(Vec::new());
static PEER_CONNECTIONS: Mutex<BTreeMap<String, TcpStream>> = Mutex::new(BTreeMap::new());

fn main() -> Result<()> {
    match env::args().collect::<Vec<_>>().as_slice() {
        [_, mode, flag, path] if mode == "node" && flag == "--config" => run_node(path),
        [_, mode, directory, disk_iops] if mode == "host" => run_host(directory, disk_iops),
        arguments => bail!("unexpected arguments {arguments:?}"),
    }
}

fn run_host(output_directory: &str, disk_iops: &str) -> Result<()> {
    let settings = TestbedSettings {
        image_directory: None,
        credentials_directory: None,
        spare_node_count: 0,
        program: env::current_exe()?,
        node_count: 3,
        cores_per_node: 1,
        base_port: None,
        output_directory: output_directory.into(),
        environment: toml::from_str(&format!("zone_rtt_ms = 0\ndisk_iops = {disk_iops}\nmemory_mib = 64"))?,
        faults: vec![toml::from_str("at_s = 0\nzone = 0\naction = 'pause'")?],
    };
    let testbed = Testbed::start(enter_namespaces()?, settings)?;
    testbed.apply_limits()?;
    while testbed.get_nodes().iter().any(|node| TcpStream::connect(node.address).is_err()) {
        thread::sleep(Duration::from_millis(10));
    }
    testbed.start_faults(Instant::now())?;
    testbed.stop_faults()?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;
    Ok(())
}

fn run_node(config_path: &str) -> Result<()> {
    let config: toml::Table = fs::read_to_string(config_path)?.parse()?;
    let index = config["id"].as_integer().context("id is not an integer")? as usize - 1;
    let address = config["nodes"][index]["address"].as_str().context("address is not a string")?;
    env::set_current_dir(config["data_directory"].as_str().context("data_directory is not a string")?)?;
    println!("{}", std::process::id());
    let socket = UdpSocket::bind(address)?;
    thread::spawn(move || {
        let mut buffer = [0; 64];
        while let Ok(size) = socket.recv(&mut buffer) {
            RECEIVED_TAGS.lock().unwrap().push(String::from_utf8_lossy(&buffer[..size]).into_owned());
        }
    });
    for stream in TcpListener::bind(address)?.incoming() {
        let stream = stream?;
        thread::spawn(move || serve_connection(&stream));
    }
    Ok(())
}

fn serve_connection(mut stream: &TcpStream) -> Result<()> {
    for line in BufReader::new(stream).lines() {
        let response = execute_command(&line?).unwrap_or_else(|error| format!("error: {error}"));
        stream.write_all(format!("{response}\n").as_bytes())?;
    }
    Ok(())
}

fn execute_command(line: &str) -> Result<String> {
    match *line.split(' ').collect::<Vec<_>>() {
        ["get_pid"] => return Ok(std::process::id().to_string()),
        ["get_tags"] => return Ok(RECEIVED_TAGS.lock().unwrap().join(" ")),
        ["get_size", name] => return Ok(fs::read(name).map_or(0, count_written_bytes).to_string()),
        ["add_tag", tag] => RECEIVED_TAGS.lock().unwrap().push(tag.to_owned()),
        ["send_udp", address, tag] => drop(UdpSocket::bind("0.0.0.0:0")?.send_to(tag.as_bytes(), address)?),
        ["send_burst", address, tag, count] => {
            let socket = UdpSocket::bind("0.0.0.0:0")?;
            (0..count.parse()?).try_for_each(|_: u32| socket.send_to(tag.as_bytes(), address).map(drop))?
        }
        ["send_tcp", address, tag] => send_tcp(address, tag)?,
        ["connect", address] => {
            drop(TcpStream::connect_timeout(&address.parse()?, Duration::from_millis(300))?)
        }
        ["write", name, method, size, count] => write_file(name, method, size.parse()?, count.parse()?)?,
        ["zero", name, size] => fs::write(name, vec![0; size.parse()?])?,
        ["evict", name] => rustix::fs::fadvise(File::open(name)?, 0, None, rustix::fs::Advice::DontNeed)?,
        ["allocate", size_mib] => drop(std::hint::black_box(vec![1_u8; size_mib.parse::<usize>()? << 20])),
        ["spin", cpu_time_ms] => consume_cpu_time(Duration::from_millis(cpu_time_ms.parse()?)),
        ["exit", code] => std::process::exit(code.parse()?),
        ["exec"] => bail!(std::process::Command::new(env::current_exe()?).args(env::args().skip(1)).exec()),
        _ => bail!("unknown command {line:?}"),
    }
    Ok("ok".to_owned())
}

fn count_written_bytes(content: Vec<u8>) -> usize {
    content.iter().filter(|&&byte| byte != 0).count()
}

/// Reuses one connection per peer, so that later calls test an established connection.
fn send_tcp(address: &str, tag: &str) -> Result<()> {
    let mut connections = PEER_CONNECTIONS.lock().unwrap();
    if !connections.contains_key(address) {
        connections.insert(address.to_owned(), TcpStream::connect(address)?);
    }
    Ok((&connections[address]).write_all(format!("add_tag {tag}\n").as_bytes())?)
}

fn write_file(name: &str, method: &str, chunk_size_bytes: usize, chunk_count: usize) -> Result<()> {
    let file = File::options().create(true).write(true).truncate(false).open(name)?;
    let chunk = vec![1; chunk_size_bytes];
    for index in 0..chunk_count {
        file.write_all_at(&chunk, (index * chunk_size_bytes) as u64)?;
        match method {
            "fsync" => file.sync_all()?,
            "fdatasync" => file.sync_data()?,
            "sync_file_range" => {
                let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
                // SAFETY: the call takes no pointer.
                ensure!(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } == 0);
            }
            _ => {}
        }
    }
    if method == "syncfs" {
        // The kernel's writeback threads submit this I/O, not the calling thread.
        rustix::fs::syncfs(&file)?;
    }
    Ok(())
}

fn consume_cpu_time(duration: Duration) {
    let read_clock = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    let start = read_clock();
    while Duration::try_from(read_clock() - start).is_ok_and(|elapsed| elapsed < duration) {}
}

//! Memory and disk limits through cgroup v1 or v2, whichever provides each controller.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use crate::command::CleanupGuard;
use crate::loop_device::LoopDevice;
use crate::settings::Environment;

const MOUNT_POINT: &str = "/sys/fs/cgroup";
const V1_THROTTLE_FILES: [&str; 4] = [
    "blkio.throttle.read_bps_device",
    "blkio.throttle.write_bps_device",
    "blkio.throttle.read_iops_device",
    "blkio.throttle.write_iops_device",
];
/// A cgroup cannot be removed until its killed processes have exited.
const REMOVE_SCRIPT: &str =
    r#"for i in $(seq 600); do rmdir "$1" || ! [ -d "$1" ] && break; sleep 0.1; done"#;
const RESET_THROTTLE_SCRIPT: &str = r#"device=$1; shift; for file; do echo "$device 0" > "$file"; done"#;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DiskLimits {
    bytes_per_s: Option<u64>,
    operations_per_s: Option<u64>,
}

impl From<&Environment> for DiskLimits {
    fn from(environment: &Environment) -> Self {
        let bytes_per_s = environment.disk_mib_s.map(|mib_s| (mib_s * f64::from(1 << 20)) as u64);
        Self { bytes_per_s, operations_per_s: environment.disk_iops }
    }
}

enum Throttle {
    /// v1 attributes writeback and journal commits to the root cgroup, so a limit on a new cgroup
    /// would miss them. Only one node uses the device, so the limit for that device is set on the
    /// root cgroup and on the cgroup that the node inherits, which is usually the same one.
    V1 {
        directories: Vec<PathBuf>,
        device_number: String,
        _guard: CleanupGuard,
    },
    V2 {
        directory: PathBuf,
        device_number: String,
    },
}

/// The limits of one node.
#[derive(Default)]
pub(crate) struct Cgroups {
    /// The one cgroup that the node joins: v2, or the v1 memory controller.
    node_cgroup: Option<(PathBuf, CleanupGuard)>,
    throttle: Option<Throttle>,
}

impl Cgroups {
    pub fn get_process_list_path(&self) -> Option<PathBuf> {
        self.node_cgroup.as_ref().map(|(directory, _)| directory.join("cgroup.procs"))
    }

    pub fn limit_memory(&mut self, memory_mib: u64) -> Result<()> {
        let (directory, limit_file, swap_file) = match find_v1_cgroup("memory")? {
            Some(parent) => (self.create_cgroup(&parent)?, "memory.limit_in_bytes", "memory.swappiness"),
            None => (self.create_v2_cgroup("memory")?, "memory.max", "memory.swap.max"),
        };
        // The file is absent on kernels without swap.
        if directory.join(swap_file).exists() {
            write_control_file(&directory.join(swap_file), "0")?;
        }
        write_control_file(&directory.join(limit_file), &(memory_mib << 20).to_string())
    }

    /// Verifies that `device` can be limited, and leaves it unlimited.
    pub fn prepare_throttle(&mut self, device: &LoopDevice) -> Result<()> {
        let throttle = match find_v1_cgroup("blkio")? {
            Some(inherited) => create_v1_throttle(inherited, device)?,
            None => {
                // v2 attributes writeback to a cgroup only if the memory controller is enabled.
                self.create_v2_cgroup("memory")?;
                Throttle::V2 { directory: self.create_v2_cgroup("io")?, device_number: device.number.clone() }
            }
        };
        throttle.set_limits(DiskLimits::default())?;
        self.throttle = Some(throttle);
        Ok(())
    }

    /// Does nothing unless `prepare_throttle` succeeded.
    pub fn set_disk_limits(&self, limits: DiskLimits) -> Result<()> {
        self.throttle.as_ref().map_or(Ok(()), |throttle| throttle.set_limits(limits))
    }

    /// The parent is the root because any other v2 cgroup that contains a process, such as the
    /// caller's, cannot enable controllers for its children.
    fn create_v2_cgroup(&mut self, controller: &str) -> Result<PathBuf> {
        let root = Path::new(MOUNT_POINT);
        write_control_file(&root.join("cgroup.subtree_control"), &format!("+{controller}"))?;
        self.create_cgroup(root)
    }

    fn create_cgroup(&mut self, parent: &Path) -> Result<PathBuf> {
        if let Some((directory, _)) = &self.node_cgroup {
            return Ok(directory.clone());
        }
        let Ok(directory) = tempfile::Builder::new().prefix("zonemeta-testbed-").tempdir_in(parent) else {
            bail!("cannot create a cgroup in {parent:?}, which requires root");
        };
        let directory = directory.keep();
        let guard = CleanupGuard::spawn(REMOVE_SCRIPT, &[directory.as_os_str()])?;
        self.node_cgroup = Some((directory.clone(), guard));
        Ok(directory)
    }
}

impl Throttle {
    fn set_limits(&self, limits: DiskLimits) -> Result<()> {
        let values = [limits.bytes_per_s, limits.operations_per_s];
        match self {
            Throttle::V1 { directories, device_number, .. } => {
                let [bytes, operations] = values.map(|value| value.unwrap_or(0));
                let values = [bytes, bytes, operations, operations].into_iter().cycle();
                list_v1_throttle_files(directories).zip(values).try_for_each(|(path, value)| {
                    write_control_file(&path, &format!("{device_number} {value}"))
                })
            }
            Throttle::V2 { directory, device_number } => {
                let [bytes, operations] =
                    values.map(|value| value.map_or("max".to_owned(), |value| value.to_string()));
                let limits = format!("rbps={bytes} wbps={bytes} riops={operations} wiops={operations}");
                write_control_file(&directory.join("io.max"), &format!("{device_number} {limits}"))
            }
        }
    }
}

fn create_v1_throttle(inherited: PathBuf, device: &LoopDevice) -> Result<Throttle> {
    let mut directories = vec![Path::new(MOUNT_POINT).join("blkio"), inherited];
    directories.dedup();
    let files: Vec<_> = list_v1_throttle_files(&directories).collect();
    let mut parameters = vec![device.number.as_ref()];
    parameters.extend(files.iter().map(|path| path.as_os_str()));
    // The open device cannot be reassigned before the guard has removed its limits.
    let descriptor = device.file.try_clone()?.into();
    let guard = CleanupGuard::spawn_with_descriptor(RESET_THROTTLE_SCRIPT, &parameters, descriptor)?;
    Ok(Throttle::V1 { directories, device_number: device.number.clone(), _guard: guard })
}

fn list_v1_throttle_files(directories: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    directories.iter().flat_map(|directory| V1_THROTTLE_FILES.map(|name| directory.join(name)))
}

/// Returns the directory of this process's cgroup if `controller` belongs to a v1 hierarchy.
fn find_v1_cgroup(controller: &str) -> Result<Option<PathBuf>> {
    let memberships = fs::read_to_string("/proc/self/cgroup").context("cannot read /proc/self/cgroup")?;
    let root = Path::new(MOUNT_POINT).join(controller);
    Ok(memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        // A container may mount its own cgroup as the root, in which case `path` does not exist.
        let directory = Some(root.join(path)).filter(|directory| directory.is_dir());
        controllers.split(',').any(|name| name == controller).then(|| directory.unwrap_or(root.clone()))
    }))
}

fn write_control_file(path: &Path, value: &str) -> Result<()> {
    fs::File::options()
        .write(true)
        .open(path)
        .and_then(|mut file| file.write_all(value.as_bytes()))
        .with_context(|| format!("cannot write {value:?} to {path:?}"))
}

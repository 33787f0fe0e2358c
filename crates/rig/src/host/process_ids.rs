//! Whether this machine has a process id for each controller and for the threads that wait for its disk.
//!
//! If they ran out in a storm, a controller could not be restarted, and another could not write its log.

use crate::error::{Error, Result};
use nix::sys::resource::{Resource, getrlimit};
use nix::unistd::Uid;
use std::fs;
use std::path::{Path, PathBuf};

const IDS_PER_CONTROLLER: u64 = 2;
const IDS_OF_THE_LAB: u64 = 200;
/// The kernel never hands out the lowest ids a second time.
const RESERVED_IDS: u64 = 300;

struct Limit {
    name: String,
    free: u64,
}

pub fn check_room_for(controllers: usize) -> Result<()> {
    judge(controllers, limits())
}

fn judge(controllers: usize, limits: Vec<Limit>) -> Result<()> {
    let needed = controllers as u64 * IDS_PER_CONTROLLER + IDS_OF_THE_LAB;
    match limits.into_iter().min_by_key(|limit| limit.free) {
        Some(Limit { name, free }) if free < needed => Err(Error(format!(
            "{controllers} controllers and their threads need {needed} process ids, and {name} leaves {free}. \
             Raise that limit, or use more hosts"
        ))),
        _ => Ok(()),
    }
}

/// One that can't be read is left out.
fn limits() -> Vec<Limit> {
    let in_use = threads_in_use().unwrap_or(0);
    let of_kernel = [("pid_max", RESERVED_IDS), ("threads-max", 0)].map(|(name, reserved)| {
        let most = number(&Path::new("/proc/sys/kernel").join(name))?;
        Some(Limit {
            name: format!("the sysctl kernel.{name}"),
            free: most.saturating_sub(in_use + reserved),
        })
    });
    // What the user already has is not counted, so this refuses only what surely won't fit.
    let of_user = getrlimit(Resource::RLIMIT_NPROC).ok().filter(|_| !Uid::current().is_root());
    let of_user = of_user.map(|(most, _)| Limit { name: "`ulimit -u`".into(), free: most as _ });
    let own_group = own_control_group().unwrap_or_default();
    let of_groups = own_group.ancestors().map(|group| {
        let (path, used) = (group.join("pids.max"), number(&group.join("pids.current"))?);
        Some(Limit { free: number(&path)?.saturating_sub(used), name: path.display().to_string() })
    });
    of_kernel.into_iter().chain([of_user]).chain(of_groups).flatten().collect()
}

fn number(path: &Path) -> Option<u64> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

fn threads_in_use() -> Option<u64> {
    fs::read_to_string("/proc/loadavg").ok()?.split_once('/')?.1.split(' ').next()?.parse().ok()
}

fn own_control_group() -> Option<PathBuf> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let under = |mark: &str, root: &str| {
        groups.lines().find_map(|line| Some(Path::new(root).join(line.split_once(mark)?.1)))
    };
    under(":pids:/", "/sys/fs/cgroup/pids").or_else(|| under("0::/", "/sys/fs/cgroup"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_is_refused_by_the_name_of_the_tightest_limit() {
        let limits =
            || [("wide", 500_000), ("tight", 32_000)].map(|(name, free)| Limit { name: name.into(), free });
        assert!(judge(12_000, limits().into()).is_ok());
        let refusal = judge(16_000, limits().into()).unwrap_err().0;
        assert!(refusal.contains("need 32200 process ids, and tight leaves 32000"), "{refusal}");
    }

    #[test]
    fn no_machine_has_ids_for_three_million_controllers() {
        assert!(check_room_for(3_000_000).is_err());
    }
}

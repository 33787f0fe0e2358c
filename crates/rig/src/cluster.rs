//! How other commands reach a cluster that stays up: through two files in its folder that only its owner can read.

use crate::access::AccessKey;
use crate::channel::{self, Channel};
use crate::error::{Context, Error, Result};
use crate::host::LOOPBACK;
use crate::lab::{Handle, Status};
use crate::threads::Stop;
use larkspur_admin::push::{Pushed, push_folders};
use larkspur_grid::Grid;
use larkspur_grid::json::read_text;
use larkspur_operator::Roster;
use larkspur_scenario::Event;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

pub(crate) const KEY_FILE: &str = "cluster.key";
pub(crate) const ADDRESS_FILE: &str = "cluster.address";
/// What the address file starts with once it holds a failure in place of the address.
const FAILED: &str = "failed: ";
const PATIENCE: Duration = Duration::from_secs(180);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// One scenario event, as JSON.
    Strike(String),
    /// New loads, from the grid file at this absolute path. Answered once the push has ended.
    Push(PathBuf),
    Status,
    /// Answered once every controller is gone.
    Down,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The live page's address, once it is served.
    pub page: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pushed: Option<Pushed>,
    #[serde(flatten)]
    pub status: Status,
}

/// The cluster's end.
pub struct Desk {
    listener: TcpListener,
    key: AccessKey,
    directory: PathBuf,
    pub page: OnceLock<String>,
    /// Why the cluster stopped by itself.
    pub failure: OnceLock<String>,
    /// Those who asked for the end are kept waiting for it.
    mourners: Mutex<Vec<Channel>>,
}

impl Desk {
    /// The caller must hold the folder, as an open [`crate::Lab`] does.
    pub fn open(directory: &Path) -> Result<Desk> {
        let listener = TcpListener::bind(LOOPBACK).about("can't listen on loopback")?;
        let address = listener.local_addr().about("can't listen on loopback")?;
        let (key, directory) = (AccessKey::random(), directory.to_owned());
        let (page, failure, mourners) = Default::default();
        let desk = Desk { listener, key, directory, page, failure, mourners };
        desk.remove_files();
        // The address comes first and goes last, since it shows that the key is a cluster's own.
        let path = desk.directory.join(ADDRESS_FILE);
        fs::write(&path, format!("{address}\n")).about(path.display())?;
        desk.key.write(&desk.directory.join(KEY_FILE))?;
        Ok(desk)
    }

    /// Answers until `stop` is raised, which a request to go down does.
    pub fn serve(&self, grid: &Grid, lab: &Handle, stop: &Stop) -> Result<()> {
        let attend = |mut channel: Channel| {
            let Ok(request) = channel.receiver.receive() else { return };
            let done = match &request {
                Request::Strike(text) => Event::parse(text, grid)
                    .about("the event")
                    .and_then(|event| lab.strike(event))
                    .map(|()| None),
                Request::Push(path) => self.push(path, lab).map(Some),
                Request::Status | Request::Down => Ok(None),
            };
            let answer = done.and_then(|pushed| Ok((self.page.get().cloned(), pushed, lab.status()?)));
            let _ = channel.sender.send(&answer.map_err(|error| error.0));
            if let Request::Down = request {
                self.mourners.lock().push(channel);
                stop.raise();
            }
        };
        channel::answer(&self.listener, &self.key, || stop.is_raised(), attend)
            .about("the cluster's control port")
    }

    fn push(&self, path: &Path, lab: &Handle) -> Result<Pushed> {
        let folders = lab.revise_loads(Grid::load(path)?).about(path.display())?;
        Ok(push_folders(&Roster::read(&self.directory)?, &folders)?)
    }

    fn remove_files(&self) {
        [KEY_FILE, ADDRESS_FILE].iter().for_each(|name| drop(fs::remove_file(self.directory.join(name))));
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        let Some(failure) = self.failure.get() else { return self.remove_files() };
        // In the background nobody hears it. A full disk still lets a file's first block be written over.
        let _ = fs::remove_file(self.directory.join(KEY_FILE));
        let (file, text) = (
            File::options().write(true).open(self.directory.join(ADDRESS_FILE)),
            format!("{FAILED}{failure}\n"),
        );
        let _ = file.and_then(|mut file| {
            file.write_all(text.as_bytes()).and_then(|()| file.set_len(text.len() as u64))
        });
    }
}

/// Whether the directory is a cluster's, as against a provisioned fleet's.
pub fn runs_in(directory: &Path) -> bool {
    directory.join(ADDRESS_FILE).exists()
}

/// Asks the cluster that runs in `directory`.
pub fn ask(directory: &Path, request: &Request) -> Result<Answer> {
    let name = directory.display();
    let absent = || Error(format!("no cluster is running in {name}; `larkspur cluster up` starts one"));
    let text = read_text(&directory.join(ADDRESS_FILE)).unwrap_or_default();
    if let Some(failure) = text.trim().strip_prefix(FAILED) {
        return Err(Error(format!("no cluster is running in {name}; the last one failed: {failure}")));
    }
    let (address, key) =
        (text.trim().parse().map_err(|_| absent())?, AccessKey::read(&directory.join(KEY_FILE))?);
    let subject = format!("the cluster in {name}");
    let mut channel = match Channel::connect(address, &key) {
        Err(cause) if cause.kind() == ErrorKind::ConnectionRefused => return Err(absent()),
        connected => connected.about(&subject)?,
    };
    channel
        .receiver
        .set_patience(Some(PATIENCE))
        .and_then(|()| channel.sender.send(request))
        .about(&subject)?;
    let (page, pushed, status) =
        channel.receiver.receive::<Result<_, String>>().about(&subject)?.map_err(Error)?;
    if let Request::Down = request
        && channel.receiver.receive::<()>().is_err_and(|cause| cause.kind() == ErrorKind::WouldBlock)
    {
        return Err(Error(format!("{subject} has not stopped after {} s", PATIENCE.as_secs())));
    }
    Ok(Answer { page, pushed, status })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_that_has_failed_says_why_until_the_next_one() {
        let folder = tempfile::tempdir().unwrap();
        let complaint = || ask(folder.path(), &Request::Status).unwrap_err().0;
        Desk::open(folder.path()).unwrap().failure.set("the disk is full".into()).unwrap();
        assert!(complaint().ends_with("the last one failed: the disk is full"), "{}", complaint());
        drop(Desk::open(folder.path()).unwrap());
        assert!(complaint().ends_with("starts one"), "{}", complaint());
    }
}

//! The authorities' lists of revoked certificates. A list is taken only if its authority has signed it, and never in
//! place of a newer one. Those in force are kept on the disk, so that this holds across a restart too.

use super::Error;
use larkspur_files::{Readers, notice, replace};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::Duration;
use tokio::sync::watch;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::num_bigint::BigUint;
use x509_parser::revocation_list::CertificateRevocationList;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct RevocationFiles {
    /// The authorities' lists, in PEM or DER. A peer whose authority has never had a list there is not trusted.
    pub published: PathBuf,
    /// Where the lists that are in force are kept.
    pub kept: PathBuf,
}

pub(super) type Lists = Vec<CertificateRevocationListDer<'static>>;

/// By the name of the authority.
type ByAuthority = BTreeMap<Vec<u8>, List>;

#[derive(Clone, PartialEq, Eq)]
struct List {
    der: Vec<u8>,
    /// Its number, and then its date.
    edition: (Option<BigUint>, i64),
    serials: BTreeSet<BigUint>,
}

struct Revocations<Build> {
    files: RevocationFiles,
    authorities: Vec<CertificateDer<'static>>,
    build: Build,
    in_force: ByAuthority,
}

/// What `build` makes of the lists in force and the authorities that those leave, now and whenever they change.
/// A thread reads and writes the files, so that a slow disk holds up no line.
pub(super) fn follow<T: Send + Sync + 'static>(
    files: RevocationFiles,
    authorities: Vec<CertificateDer<'static>>,
    build: impl Fn(&[CertificateDer], Lists) -> Result<T, Error> + Send + 'static,
) -> Result<watch::Receiver<T>, Error> {
    let mut revocations = Revocations { files, authorities, build, in_force: ByAuthority::new() };
    let recalled = revocations.recall();
    let (mut last_read, mut kept) = (revocations.read(), revocations.in_force.clone());
    let first = match (revocations.take(&last_read), recalled) {
        (Ok(first), _) => first,
        (Err(error), Some(recalled)) => {
            say_not_taken(&error);
            recalled
        }
        (Err(error), None) => return Err(error),
    };
    let mut is_failing = revocations.keep(&mut kept, false);
    let (sender, receiver) = watch::channel(first);
    std::thread::spawn(move || {
        while !sender.is_closed() {
            std::thread::sleep(READ_EVERY);
            let read = revocations.read();
            if read != last_read {
                match revocations.take(&read) {
                    Ok(built) => {
                        notice!("A new list of revoked certificates is in force.");
                        sender.send_replace(built);
                    }
                    Err(error) => say_not_taken(&error),
                }
                last_read = read;
            }
            is_failing = revocations.keep(&mut kept, is_failing);
        }
    });
    Ok(receiver)
}

fn say_not_taken(error: &Error) {
    notice!("The last list of revoked certificates stays in force: {error}.");
}

impl<T, Build: Fn(&[CertificateDer], Lists) -> Result<T, Error>> Revocations<Build> {
    fn read(&self) -> Result<Vec<u8>, String> {
        std::fs::read(&self.files.published).map_err(|cause| cause.to_string())
    }

    /// Takes up the lists that an earlier run kept.
    fn recall(&mut self) -> Option<T> {
        let read = match std::fs::read(&self.files.kept) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return None,
            read => read.map_err(|cause| cause.to_string()),
        };
        let set_aside =
            |cause: &String| notice!("{}: a list is set aside: {cause}.", self.files.kept.display());
        let all = read.and_then(|bytes| split(&bytes)).inspect_err(set_aside).ok()?;
        let lists = ByAuthority::from_iter(
            all.into_iter().filter_map(|der| self.verify(der).inspect_err(set_aside).ok()),
        );
        if lists.is_empty() { None } else { self.enforce(lists).ok() }
    }

    /// An authority that has no list among these keeps the one that it has.
    fn take(&mut self, read: &Result<Vec<u8>, String>) -> Result<T, Error> {
        let refuse = |cause| Error::Credentials { path: self.files.published.clone(), cause };
        let (mut lists, mut outdated) = (self.in_force.clone(), None);
        for der in read.clone().and_then(|bytes| split(&bytes)).map_err(refuse)? {
            let (authority, list) = self.verify(der).map_err(refuse)?;
            match lists.get(&authority) {
                Some(last) if list.edition <= last.edition && last.serials.is_subset(&list.serials) => {
                    // The newest edition stays the one to beat, or one old list could make way for another.
                    if list.serials != last.serials {
                        lists.insert(authority, List { edition: last.edition.clone(), ..list });
                    }
                }
                Some(last) if list.edition <= last.edition => {
                    outdated =
                        Some(refuse("a list is no newer than the one in force, and revokes less".into()));
                }
                _ => _ = lists.insert(authority, list),
            }
        }
        match outdated {
            Some(error) if lists == self.in_force => return Err(error),
            // One authority's old list must not hold up another's new one.
            Some(error) => notice!("One list of revoked certificates is set aside: {error}."),
            None => {}
        }
        self.enforce(lists)
    }

    fn enforce(&mut self, lists: ByAuthority) -> Result<T, Error> {
        assert!(!lists.is_empty(), "a verifier with no list checks nothing");
        let built = (self.build)(
            &unrevoked(&self.authorities, &lists),
            lists.values().map(|list| list.der.clone().into()).collect(),
        )?;
        self.in_force = lists;
        Ok(built)
    }

    /// Writes the lists in force, unless `kept` has them. Returns whether that failed, which is said once.
    fn keep(&self, kept: &mut ByAuthority, was_failing: bool) -> bool {
        if *kept == self.in_force {
            return false;
        }
        let bytes = Vec::from_iter(self.in_force.values().flat_map(|list| list.der.iter().copied()));
        let written = replace(&self.files.kept, &bytes, Readers::Anyone);
        match &written {
            Ok(()) => kept.clone_from(&self.in_force),
            Err(error) if !was_failing => {
                notice!(
                    "The list of revoked certificates can't be kept, so a restart could take an older one: {error}"
                );
            }
            Err(_) => {}
        }
        written.is_err()
    }

    /// Also gives its authority's name.
    fn verify(&self, der: Vec<u8>) -> Result<(Vec<u8>, List), String> {
        let (_, list) = parse_x509_crl(&der).map_err(not_a_list)?;
        if !self.authorities.iter().any(|authority| has_signed(authority, &list)) {
            return Err(format!(
                "the list of {} is damaged, or no trusted authority has signed it",
                list.issuer()
            ));
        }
        let edition = (list.crl_number().cloned(), list.last_update().timestamp());
        let serials = list.iter_revoked_certificates().map(|it| it.serial().clone()).collect();
        Ok((list.issuer().as_raw().to_vec(), List { der, edition, serials }))
    }
}

/// A handshake checks no trusted certificate against a list. So an authority that another has revoked is left out,
/// with all those below it.
fn unrevoked<'a>(authorities: &[CertificateDer<'a>], lists: &ByAuthority) -> Vec<CertificateDer<'a>> {
    let (mut left, mut ended_names) = (authorities.to_vec(), BTreeSet::new());
    loop {
        let count = left.len();
        left.retain(|der| {
            let Ok((_, it)) = parse_x509_certificate(der) else { return true };
            let (name, issuer) = (it.subject().as_raw(), it.issuer().as_raw());
            let is_listed = lists.get(issuer).is_some_and(|list| list.serials.contains(&it.serial));
            let has_ended = name != issuer && (is_listed || ended_names.contains(issuer));
            if has_ended {
                ended_names.insert(name.to_vec());
            }
            !has_ended
        });
        if left.len() == count {
            return left;
        }
    }
}

/// By the algorithms that a handshake takes, since it checks the signature again.
fn has_signed(authority: &CertificateDer, list: &CertificateRevocationList) -> bool {
    let Ok((_, authority)) = parse_x509_certificate(authority) else { return false };
    let (key, signature) = (&authority.public_key().subject_public_key.data, &list.signature_value.data);
    let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms.all;
    authority.subject().as_raw() == list.issuer().as_raw()
        && algorithms
            .iter()
            .any(|it| it.verify_signature(key, list.tbs_cert_list.as_ref(), signature).is_ok())
}

/// Each list of a file in PEM or DER. There is at least one.
fn split(bytes: &[u8]) -> Result<Vec<Vec<u8>>, String> {
    let blocks =
        CertificateRevocationListDer::pem_slice_iter(bytes).map(|block| block.map(|der| der.to_vec()));
    let blocks = blocks.collect::<Result<Vec<_>, _>>().map_err(not_a_list)?;
    let all = if blocks.is_empty() { bytes.to_vec() } else { blocks.concat() };
    let (mut rest, mut lists) = (&all[..], Vec::new());
    while lists.is_empty() || !rest.is_empty() {
        let (after, _) = parse_x509_crl(rest).map_err(not_a_list)?;
        lists.push(rest[..rest.len() - after.len()].to_vec());
        rest = after;
    }
    Ok(lists)
}

fn not_a_list(cause: impl Display) -> String {
    format!("it is no whole list of revoked certificates ({cause})")
}
